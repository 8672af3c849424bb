//! Writes the calls as TypeScript, and fails if the file had anything else.

use std::collections::BTreeMap;

use serde_json::json;
use ts_rs::{Config, TS, TypeVisitor};

use crate::figure::{SYSTEMS, Symbol};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/src/model/calls.ts");

pub(super) struct File {
    config: Config,
    /// Declarations by name.
    types: BTreeMap<String, String>,
    calls: String,
}

impl TypeVisitor for File {
    fn visit<T: TS + 'static + ?Sized>(&mut self) {
        if T::output_path().is_some() {
            // Comments stay in Rust, so that rewording one changes nothing here.
            let commented = T::decl(&self.config);
            let code = commented.split("\n/**").filter_map(|piece| piece.rsplit("*/\n").next());
            let text = format!("export {}\n\n", String::from_iter(code));
            if let Some(earlier) = self.types.insert(T::ident(&self.config), text.clone()) {
                return assert_eq!(earlier, text, "two types have one name: give one `ts(rename = ...)`");
            }
        }
        T::visit_dependencies(self);
        T::visit_generics(self);
    }
}

impl File {
    pub(super) fn call<Arguments: TS + 'static, Answer: TS + 'static>(&mut self, name: &str, doc: &str) {
        Arguments::visit_dependencies(self);
        self.visit::<Answer>();
        if !doc.is_empty() {
            self.calls += &format!("  /**{doc} */\n");
        }
        let (arguments, answer) = (Arguments::inline(&self.config), Answer::name(&self.config));
        self.calls += &format!("  {}{}: [{arguments}, {answer}];\n", name[..1].to_lowercase(), &name[1..]);
    }
}

#[test]
fn the_typescript_is_up_to_date() {
    let config = Config::new().with_large_int("number");
    let mut file = File { config, types: BTreeMap::new(), calls: String::new() };
    super::declare_calls(&mut file);
    let text = format!(
        "// Generated from crates/editor/src/call by `cargo test -p loft-editor --lib typescript`. Do not edit.

/** In the order of drawing. */
export const KINDS = [{kinds}] as const;
/** The systems that have a colour of their own, in the order of the colours. */
export const SYSTEMS = {systems} as const;

{types}/** Each call's arguments and answer. A command answers whether it was done. */
export type Calls = {{
{calls}}};

export type Op = keyof Calls;
export type Args<O extends Op> = Calls[O][0];
export type Answer<O extends Op> = Calls[O][1];
",
        kinds = Symbol::inline(&file.config).replace(" |", ","),
        systems = json!(SYSTEMS),
        types = String::from_iter(file.types.into_values()),
        calls = file.calls,
    );
    if std::fs::read_to_string(PATH).ok().as_ref() != Some(&text) {
        std::fs::write(PATH, text).unwrap();
        panic!("{PATH} was out of date, and has been written afresh");
    }
}

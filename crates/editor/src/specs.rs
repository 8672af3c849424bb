//! What the panels say of specifications, and giving pipes one.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{LENGTH, Layout, Reading, Request, ShapeView, Value, format_mm, name_key, tidied};
use loft_piping::spec::{SPEC, spec_of};
use loft_piping::{FIELD_WELDS, Item, ShapePiping, Stretch};
use serde::Serialize;

use crate::bulk::tally;
use crate::figure::term;
use crate::panel::shown;
use crate::typed::Typed;
use crate::{Editor, Host};

/// The most of a pipe's pieces and fittings that the inspector lists.
const MOST_LISTED: usize = 30;
/// Of a larger selection, it does not say what the pipes agree on.
const MOST_COMPARED: usize = 200;

/// A layout's specifications, as the API gives them.
#[derive(Serialize)]
#[cfg_attr(
    test,
    derive(ts_rs::TS),
    ts(
        type = "{ specs: { name: string, pipes: number, rows: Record<string, number | string | boolean | null>[] }[], pipes_without: number, turned_off: string[] }"
    )
)]
pub struct Specs(serde_json::Value);

impl Specs {
    pub fn of(layout: &Layout) -> Self {
        Self(serde_json::from_str(&loft_formats::specs_json(layout).finish()).expect("that writes JSON"))
    }
}

/// One of the inspector's boxes for a pipe that is more than an attribute of that name.
#[derive(Clone, Copy)]
pub enum PipeBox {
    Length,
    /// Of its last or first end, or of both.
    Height(Option<bool>),
    Spec,
    FieldWelds,
}

impl PipeBox {
    /// The one that a name in a form means for a shape. A further attribute that it has by that name comes first.
    pub fn named(shape: ShapeView, name: &str) -> Option<Self> {
        let layout = shape.layout();
        (shape.kind() == PIPE_KIND).then_some(())?;
        let (has_heights, has_specs) =
            (layout.would_read(Reading::Heights), layout.would_read(Reading::Specs));
        match &*name_key(name) {
            "z1" if has_heights => Some(Self::Height(Some(false))),
            "z2" if has_heights => Some(Self::Height(Some(true))),
            SPEC if has_specs => Some(Self::Spec),
            _ if shape.attribute(&Typed::in_form(layout, name).name).is_some() => None,
            LENGTH => Some(Self::Length),
            "height" if has_heights => Some(Self::Height(None)),
            "at its start" if has_heights => Some(Self::Height(Some(false))),
            "at its end" if has_heights => Some(Self::Height(Some(true))),
            "specification" if has_specs => Some(Self::Spec),
            "field welds" | "field welds at" if has_specs => Some(Self::FieldWelds),
            _ => None,
        }
    }
}

/// What the inspector says of the selected pipes. What they differ in is empty.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Piping {
    /// `None` if they differ.
    spec: Option<String>,
    /// Of their starts and their ends.
    heights: [String; 2],
    /// As they are typed.
    field_welds: String,
    /// For one that has a specification and can be cut, each piece and fitting from its start on, with what it takes up.
    parts: Vec<(String, String)>,
}

impl Piping {
    pub fn of(editor: &Editor, selected: &[ShapeView]) -> Option<Self> {
        let pipes =
            Vec::from_iter(selected.iter().filter(|it| it.kind() == PIPE_KIND).take(MOST_COMPARED + 1));
        let (&&first, rest) = pipes.split_first()?;
        let agreed = |read: &dyn Fn(ShapeView) -> String| {
            let own = read(first);
            (rest.len() < MOST_COMPARED && rest.iter().all(|&&it| read(it) == own)).then_some(own)
        };
        let height =
            |pipe: ShapeView, end: usize| pipe.run().map_or(Value::Error, |run| Value::Number(run.0[end][2]));
        let is_cut = selected.len() == 1 && spec_of(first).is_some();
        let cutting = is_cut.then(|| first.cutting(&editor.scene.surroundings())).flatten();
        let stretches = cutting.iter().flat_map(|it| &it.stretches).filter(|it| !it.item.is_weld());
        let part = |it: &Stretch| match &it.item {
            Item::Derived(derived) => (derived.title(), format_mm(it.length())),
            item => (item.name().unwrap_or("pipe".into()).into(), format_mm(it.length())),
        };
        Some(Self {
            spec: agreed(&|pipe| spec_of(pipe).unwrap_or_default().into()),
            heights: [0, 1].map(|end| agreed(&|pipe| shown(&height(pipe, end))).unwrap_or_default()),
            field_welds: agreed(&|pipe| pipe.value(FIELD_WELDS).as_ref().map(shown).unwrap_or_default())
                .unwrap_or_default(),
            parts: stretches.take(MOST_LISTED).map(part).collect(),
        })
    }
}

impl Editor {
    /// Gives the selected pipes a specification, or none.
    pub(crate) fn set_spec(&mut self, host: &mut impl Host, typed: &str) -> bool {
        let (layout, name) = (host.layout(), tidied(typed));
        let value = if name.is_empty() { Value::Absent } else { Value::Text(name.into()) };
        let pipes =
            Vec::from_iter(self.selection.shapes(layout).into_iter().filter(|it| it.kind() == PIPE_KIND));
        let ids = Vec::from_iter(pipes.iter().map(|it| it.id()));
        let pipes = pipes.into_iter().filter(|it| value != Value::Absent || it.attribute(SPEC).is_some());
        let request = match layout.would_read(Reading::Specs) {
            true => Ok(Request::Set { values: pipes.map(|it| (term(it, SPEC), value.clone())).collect() }),
            false => Err("specs are not turned on in this layout: see Specifications in the menu".into()),
        };
        let is_done = self.commit_parsed(host, "Change specification", request);
        let pipes = ids.iter().filter_map(|&it| host.layout().shape_with(it));
        let written = pipes.filter(|it| it.value(SPEC).unwrap_or(Value::Absent) == value).count();
        if is_done && written < ids.len() {
            self.trouble.remark = Some(tally("the specification", written, ids.len()));
        }
        is_done
    }
}

//! Reading the requests of `loft client`. That needs no layout, so the copy goes on merging meanwhile.

use loft_client::{Applied, Client, Copies, Repeat};
use loft_comments::Mention;
use loft_formats::{FormatError, Object};
use loft_layout::{Refusal, Request};
use loft_query::{Query, QueryError};
use loft_settlement::lost::Key;

/// A line of input, and what it asks.
pub struct Line {
    pub text: Result<String, FormatError>,
    /// As JSON.
    pub id: Option<String>,
    pub command: Result<Command, FormatError>,
}

impl Line {
    pub fn read(text: Result<&str, FormatError>) -> Self {
        let mut id = None;
        let command = text.clone().and_then(Object::parse).and_then(|mut object| {
            id = object.take_raw("id").map(Into::into);
            read_command(object)
        });
        Self { text: text.map(Into::into), id, command }
    }
}

pub enum Command {
    Make(Making),
    Freezes,
    Get(Vec<String>),
    Digest,
    Find(Query),
    Problems(Option<Query>),
    Export(String, Option<Query>),
    BadQuery(QueryError),
    Sync { timeout_us: Option<i64>, without: Vec<String> },
    SetOnline(bool),
    Inbox,
}

/// A request that makes an edit.
pub enum Making {
    Edit(Request),
    FreezeWhere(Box<loft_layout::Sign>, Query),
    Repeat(Repeat),
    /// With the threads of mentions.
    Dismiss(Vec<Key>, Vec<String>),
    Restore(Vec<Key>),
}

impl Making {
    pub fn make(self, client: &mut Client) -> Result<(Applied, Option<Copies>), Refusal> {
        let applied = match self {
            Self::Edit(request) => client.edit(&request)?,
            Self::FreezeWhere(sign, query) => {
                client.edit_as_shown(&loft_formats::freeze_where(client.layout(), sign, &query)?)?
            }
            Self::Repeat(repeat) => return client.repeat(repeat).map(|(it, copies)| (it, Some(copies))),
            Self::Dismiss(entries, threads) => client.dismiss(&entries, &threads)?,
            Self::Restore(entries) => {
                let (mut applied, left_out) = client.restore(&entries)?;
                applied.left_out.splice(..0, left_out);
                applied
            }
        };
        Ok((applied, None))
    }
}

fn read_keys<'a>(entries: impl IntoIterator<Item = &'a String>) -> Result<Vec<Key>, FormatError> {
    let read = |text: &String| text.parse().map_err(|error| FormatError::new(format!("entries: {error}")));
    entries.into_iter().map(read).collect()
}

fn read_dismissal(entries: &[String]) -> Result<Command, FormatError> {
    let keys = read_keys(entries.iter().filter(|it| Mention::thread_in(it).is_none()))?;
    let threads = entries.iter().filter_map(|it| Mention::thread_in(it)).collect();
    Ok(Command::Make(Making::Dismiss(keys, threads)))
}

fn take_query(object: &mut Object) -> Result<Result<Option<Query>, QueryError>, FormatError> {
    Ok(object.take_str("where")?.map(|text| text.parse()).transpose())
}

fn read_command(mut object: Object) -> Result<Command, FormatError> {
    let command = match object.op().as_deref() {
        Some("get") => Command::Get(object.require("attrs", Object::take_strs)?),
        Some(Repeat::OP) => Command::Make(Making::Repeat(Repeat::read(&mut object)?)),
        Some("digest") => Command::Digest,
        Some("freezes") => Command::Freezes,
        Some("freeze") if object.has("where") => {
            let sign = loft_formats::read_sign(&mut object)?;
            object
                .require("where", Object::take_str)?
                .parse()
                .map_or_else(Command::BadQuery, |it| Command::Make(Making::FreezeWhere(sign, it)))
        }
        Some("find") => {
            object.require("where", Object::take_str)?.parse().map_or_else(Command::BadQuery, Command::Find)
        }
        Some("problems") => take_query(&mut object)?.map_or_else(Command::BadQuery, Command::Problems),
        Some("export") => {
            let path = object.require("path", Object::take_str)?;
            take_query(&mut object)?.map_or_else(Command::BadQuery, |query| Command::Export(path, query))
        }
        Some("sync") => Command::Sync {
            timeout_us: object.take_thousandths("timeout_ms")?,
            without: object.take_strs("without")?.unwrap_or_default(),
        },
        Some(op @ ("online" | "offline")) => Command::SetOnline(op == "online"),
        Some("inbox") => Command::Inbox,
        Some("dismiss") => read_dismissal(&object.require("entries", Object::take_strs)?)?,
        Some("restore") => {
            Command::Make(Making::Restore(read_keys(&object.require("entries", Object::take_strs)?)?))
        }
        _ => return loft_formats::read_edit(object).map(|it| Command::Make(Making::Edit(it))),
    };
    object.take_raw("op");
    loft_formats::pass_over_envelope(&mut object);
    object.finish().map(|()| command)
}

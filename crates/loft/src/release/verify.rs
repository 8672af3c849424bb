//! `loft release verify`. It needs no cluster.
//!
//! A digest is that of a whole layout file. Any other export is checked by making it again from such a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use loft_exchange::{Caveat, Columns, ExportOptions, Format, Imprint, without_origin};
use loft_release::{Digest, digest_of_file};

use crate::export::{Part, layout_from};
use crate::terminal::{print, printable};

/// Check an exported file against a release's digest, offline. The exit status is 0 only if it matches
#[derive(clap::Args)]
pub struct Args {
    /// The file. Its extension gives its format
    file: PathBuf,
    /// The release's digest
    #[arg(long, value_name = "HEX")]
    digest: Digest,
    /// The release's whole layout file (.jsonl), which is needed to check any other export
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
    #[command(flatten, next_help_heading = "What the file was exported with")]
    part: Part,
}

pub fn run(Args { file, digest, layout, part }: &Args) -> Result<ExitCode> {
    let (format, name) = (Format::of_path(file).unwrap_or(Format::Jsonl), file.display());
    ensure!(
        format.extension() != "pdf",
        "a PDF cannot be checked, since it depends on the fonts of the machine that made it"
    );
    ensure!(
        format == Format::Jsonl || layout.is_some(),
        "a .{} file is checked through the release's layout file: name that with --layout",
        format.name()
    );
    let query = part.query();
    ensure!(
        query.is_none() || layout.is_some(),
        "a part is checked through the release's layout file: name that with --layout"
    );
    ensure!(
        !query.as_ref().is_some_and(|query| query.needs_freezes()),
        "a part that is picked by its freeze cannot be checked, since a layout file has no freezes. Give a --where \
         that picks the same shapes in another way, or release the freeze with `loft release create --where`"
    );
    let whole = layout.as_ref().unwrap_or(file);
    let found =
        digest_of_file(open(whole)?).with_context(|| format!("{} does NOT match", whole.display()))?;
    ensure!(found == *digest, "{} does NOT match: its digest is {found}", whole.display());
    if layout.is_some() {
        let bytes = std::fs::read(file).with_context(|| format!("cannot read {name}"))?;
        let text = String::from_utf8_lossy(&bytes);
        let (mut layout, lacks) = layout_from(std::slice::from_ref(whole))?;
        let options = ExportOptions {
            lacks,
            release: Imprint::find(&text, &digest.to_string()),
            absence: Caveat::find(&text, &digest.to_string()),
            columns: Columns::of(&text),
            ..ExportOptions::default()
        };
        let differs = |layout: &loft_layout::Layout| {
            let mut expected = Vec::new();
            loft_exchange::export_with(layout, format, query.as_ref(), &options, &mut expected)?;
            first_difference(&expected, &bytes[..], format)
        };
        let mut difference = differs(&layout)?;
        // A file does not say whether its release is from before level 9.
        if difference.is_some() && matches!(format, Format::Pcf | Format::Jsonl | Format::Drawio) {
            layout.read_as_in_0_6_0();
            difference = difference.filter(|_| !matches!(differs(&layout), Ok(None)));
        }
        let is_unknown = |it: &&loft_formats::Lack| it.context.is_empty();
        if let Some(lack) =
            options.lacks.iter().find(is_unknown).filter(|_| difference.is_some() && format == Format::Pcf)
        {
            let (fitting, pipe) = (printable(&lack.fitting), printable(&lack.pipe));
            bail!(
                "{name} cannot be checked, since the part's layout file only names {fitting}, which {pipe} meets"
            );
        }
        if let Some(line) = difference {
            let export =
                if query.is_some() { "export of that part" } else { "export with no --region or --where" };
            bail!("{name} does NOT match: at line {line} it differs from the release's {export}");
        }
    }
    print(format!("{name} matches the digest {digest}"))
}

fn open(path: &Path) -> Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?))
}

/// The number of the first line that differs in more than its ending, which copying may change, or than a list's
/// origins, which a layout file does not have.
fn first_difference(expected: &[u8], found: impl BufRead, format: Format) -> io::Result<Option<usize>> {
    let bare = |mut line: Vec<u8>| {
        while line.pop_if(|byte| *byte == b'\r').is_some() {}
        if format == Format::Csv { without_origin(&line).to_vec() } else { line }
    };
    let (mut expected, mut found) = (BufRead::split(expected, b'\n'), found.split(b'\n'));
    for number in 1.. {
        match [expected.next().transpose()?.map(bare), found.next().transpose()?.map(bare)] {
            [None, None] => break,
            [one, other] if one != other => return Ok(Some(number)),
            _ => {}
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_carriage_return_at_the_end_of_a_line_is_passed_over() {
        let difference = |found: &str| {
            super::first_difference(b"w\r\n1200\n", found.as_bytes(), super::Format::Dxf).unwrap()
        };
        assert_eq!(["w\n1200\r\n", "w\n12\r00\n", "w\n1200\n\n"].map(difference), [None, Some(2), Some(3)]);
    }
}

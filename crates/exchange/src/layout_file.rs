//! Reading a layout file of any size, on several threads.

use std::io::BufRead;

use loft_formats::{Footnotes, FormatError, Lines};
use loft_layout::{Crew, Request, Size};

use crate::requests::Requests;
use crate::tally::Tally;

/// So much text is held at once, and shared out in jobs of so many lines.
const ROUND_BYTES: usize = 16 << 20;
const JOB_LINES: usize = 200;

/// Some lines of a layout file.
#[derive(Default)]
struct Stretch {
    shapes: Requests,
    ties: Requests,
    footnotes: Footnotes,
    tally: Tally,
}

impl Stretch {
    fn read(lines: &[(usize, Result<String, FormatError>)]) -> Result<Self, FormatError> {
        let mut stretch = Self::default();
        for (line, text) in lines {
            let read = text.as_ref().map_err(Clone::clone).and_then(|text| stretch.footnotes.read_line(text));
            let Some(request) = read.map_err(|error| error.on_line(*line))? else { continue };
            stretch.tally.count(&request);
            let is_shape = matches!(request, Request::Create { .. });
            if is_shape { &mut stretch.shapes } else { &mut stretch.ties }.push(&request, Some(*line));
        }
        Ok(stretch)
    }

    fn append(&mut self, next: Stretch) -> Result<(), FormatError> {
        self.shapes.append(next.shapes);
        self.ties.append(next.ties);
        self.footnotes.append(next.footnotes);
        self.tally.add(next.tally);
        self.tally.check_room(Size::default(), Size::MOST)
    }
}

/// Every shape, and then every constraint and check, each in file order. It stops at the first bad line.
pub(crate) fn read(input: impl BufRead) -> Result<(Requests, Tally), FormatError> {
    let (mut lines, mut whole) = (Lines::new(input), Stretch::default());
    loop {
        let (mut round, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < ROUND_BYTES
            && let Some((line, text)) =
                lines.next_line().map_err(|error| FormatError::new(error.to_string()))?
        {
            size_bytes += text.as_ref().map_or(ROUND_BYTES, |text| size_of::<String>() + text.len());
            round.push((line, text.map(String::from)));
        }
        if round.is_empty() {
            break;
        }
        Crew::for_items(size_bytes / 100)
            .try_in_order(round.chunks(JOB_LINES), Stretch::read, |next| whole.append(next?))?;
    }
    let Stretch { mut shapes, ties, footnotes, mut tally } = whole;
    if footnotes.has_numbers() {
        let complete = |(mut shape, line)| {
            footnotes.put_in(&mut shape);
            (shape, line)
        };
        shapes = shapes.iter().map(complete).collect();
    }
    let mut all = Requests::from_iter(footnotes.meanings.leaving_off()?.into_iter().map(|it| (it, None)));
    let emptyings = shapes.iter().take_while(|_| !footnotes.unset.is_empty());
    let emptyings =
        emptyings.filter_map(|(shape, line)| Some((footnotes.unset.emptying(&shape, None)?, line)));
    let emptyings = emptyings.collect();
    [shapes, ties, emptyings].into_iter().for_each(|it| all.append(it));
    (tally.lacks, tally.meanings) = (footnotes.lacks, footnotes.meanings);
    Ok((all, tally))
}

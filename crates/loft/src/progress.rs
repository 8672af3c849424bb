//! Showing how far an import has got: a bar at a terminal, and otherwise a line for each stage and each tenth of one.

use indicatif::{ProgressBar, ProgressStyle};
use loft_client::Progress;

/// A function that shows each report. The bar goes when that is dropped.
pub fn shown() -> impl FnMut(Progress) {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent:>3}%, {eta} left");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is well formed"));
    let mut last = (String::new(), 0);
    move |Progress { stage, share }| {
        let (is_new, tenths) = (stage != last.0, share.map_or(0, |(done, of)| done * 10 / of.max(1)));
        match share {
            Some((done, of)) if !bar.is_hidden() => {
                if is_new {
                    bar.reset();
                    bar.set_message(stage.to_owned());
                }
                bar.set_length(of);
                bar.set_position(done);
            }
            _ if is_new => {
                bar.finish_and_clear();
                eprintln!("{stage}");
            }
            _ if tenths > last.1 && tenths < 10 => eprintln!("{stage}: {tenths}0%"),
            _ => {}
        }
        last = (stage.to_owned(), tenths);
    }
}

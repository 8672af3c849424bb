//! Routes for specifications. The route that imports files also takes these.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use loft_exchange::Format;
use loft_layout::{Reading, Request};
use loft_piping::spec::specifications;

use crate::call::{Answer, Call};
use crate::reads::{Named, answer, catch_up, name_in, unknown};
use crate::{Live, Problem};

pub async fn list(State(live): State<Live>, call: Call) -> Answer {
    answer(live, call, |layout| Ok(loft_formats::specs_json(layout))).await
}

pub async fn export(State(live): State<Live>, mut call: Call, path: Named) -> Result<Response, Problem> {
    let name = name_in(path)?;
    catch_up(&live, &mut call).await?;
    let writing = live.read(move |layout| {
        let (rows, mut file) = (specifications(layout).remove(&*name), Vec::new());
        let rows = rows.ok_or_else(|| unknown("specification", &name))?;
        loft_exchange::write_spec(&rows, &mut file).expect("a vector takes any bytes");
        Ok::<_, Problem>(file)
    });
    let file = call.in_time("the layout, which is busy", writing).await??;
    Ok(([(CONTENT_TYPE, Format::Csv.media_type())], file).into_response())
}

pub async fn turn_on(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let reading: Reading = name_in(path)?.parse().map_err(Problem::malformed)?;
    crate::freezes::make(live, call, move |_| Ok(Request::TurnOn(reading))).await
}

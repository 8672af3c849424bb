//! Holding the API to `openapi.yaml`. Every answer that a test gets goes through here.

use std::sync::LazyLock;

use loft_link::reqwest::Url;
use serde_json::Value;

const PLACE: &str = "file:///openapi.yaml";

static DESCRIPTION: LazyLock<Value> =
    LazyLock::new(|| serde_norway::from_str(include_str!("../../../../api/openapi.yaml")).unwrap());

/// Panics if the description forbids an answer, or the parameters of a request that succeeded.
pub fn check(method: &str, request: &str, status: u16, answer: &str) {
    let url = Url::parse(PLACE).unwrap().join(request).unwrap();
    // Nodes and the editor have routes of their own, which are no part of the API.
    let Some(operation) = operation(method, url.path()) else { return };
    let response = find(format!("{operation}/responses/{status}"));
    let response = response.or_else(|| find(format!("{operation}/responses/default"))).unwrap();
    if let Some(schema) = find(format!("{response}/content/application~1json/schema"))
        && let Ok(answer) = serde_json::from_str(answer)
    {
        validate(&schema, &answer, request);
    }
    for (name, text) in url.query_pairs().filter(|_| status == 200) {
        let mut described = (0..).map_while(|index| find(format!("{operation}/parameters/{index}")));
        let parameter = described.find(|it| at(it)["name"] == *name);
        let parameter = parameter.unwrap_or_else(|| panic!("openapi.yaml lacks `{name}` of {request}"));
        if at(&parameter)["schema"]["type"] == "string" {
            validate(&format!("{parameter}/schema"), &text.into(), request);
        }
    }
}

fn at(pointer: &str) -> &'static Value {
    DESCRIPTION.pointer(pointer).unwrap()
}

/// The pointer to a part of the description, or to what that refers to.
fn find(pointer: String) -> Option<String> {
    Some(DESCRIPTION.pointer(&pointer)?["$ref"].as_str().map_or(pointer, |target| target[1..].into()))
}

fn operation(method: &str, path: &str) -> Option<String> {
    let fits = |route: &&String| {
        route.split('/').count() == path.split('/').count()
            && route.split('/').zip(path.split('/')).all(|(own, given)| own == given || own.starts_with('{'))
    };
    let route = at("/paths").as_object()?.keys().find(fits)?;
    find(format!("/paths/{}/{method}", route.replace('/', "~1")))
}

fn validate(schema: &str, value: &Value, request: &str) {
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource(PLACE, DESCRIPTION.clone()).unwrap();
    let schema = compiler.compile(&format!("{PLACE}#{schema}"), &mut schemas).unwrap();
    if let Err(error) = schemas.validate(value, schema) {
        panic!("openapi.yaml forbids {:.500} of {request}: {error:#}", value.to_string());
    }
}

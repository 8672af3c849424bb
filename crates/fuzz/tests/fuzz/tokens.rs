//! Tokens, as a node's gate judges them.

use loft_access::{Author, Gate, Role, Users};
use loft_fuzz::{Input, Target};
use loft_wire::{Claims, StoredAt};

#[test]
fn only_a_token_that_was_issued_is_admitted() {
    let cluster = r#"{"cluster": "c", "layout": "main", "secret": "0123456789abcdef", "nodes": []}"#;
    let gate = Gate::new(&serde_json::from_str(cluster).unwrap());
    let account = br#"{"name": "ann", "role": "administrator", "generation": 1}"#;
    let accounts = ["1", "2"].map(|number| format!("{}{number}", Users::USERS));
    gate.learn(1, Users::read(accounts.iter().map(|key| (key.as_str(), &account[..]))).unwrap());
    let claims = Claims {
        author: Author(1),
        role: Role::Viewer,
        generation: 1,
        expires_s: 1 << 40,
        id: 0xbeef,
        stored: None,
    };
    let in_a_browser = Claims { stored: Some(StoredAt { host: 0xface, sign_outs: 1 }), ..claims };
    let issued = [gate.issue(&claims).token, gate.issue(&in_a_browser).token, "0123456789abcdef".into()];
    let run = |input: &Input| {
        let token = String::from_utf8_lossy(&input.concat()).into_owned();
        let author = Author::of_secret(&token);
        assert_eq!(Author::of_writer(author.writer(7)), Some(author));
        let is_admitted = gate.admit(&token, "main").is_ok();
        assert_eq!(is_admitted, issued.contains(&token), "{token}");
        is_admitted
    };
    // The last piece is empty, so that some mutants are the same token.
    let pieces = |token: &String| token.split_inclusive('.').chain([""]).map(Vec::from).collect();
    Target {
        name: "tokens",
        cases: 100_000,
        examples: issued.iter().map(pieces).collect(),
        words: &[
            ".",
            "+",
            "-",
            "0",
            "2",
            " ",
            "BEEF",
            "editor",
            "administrator",
            "16383",
            "18446744073709551616",
            "é",
        ],
        base_bytes: 4096,
        bytes_per_byte: 16,
        run: &run,
    }
    .fuzz();
}

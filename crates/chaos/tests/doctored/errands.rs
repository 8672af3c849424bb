//! What servers answer with no copy in between, added to the true story.

use loft_chaos::Rule;
use loft_chaos::history::{Event, Owed};

use crate::story::{FINAL, Story, story};

/// The rules that are broken once these events come just after the one with this label.
fn broken_by(label: &str, events: impl FnOnce(&Story) -> Vec<Event>) -> Vec<Rule> {
    let mut story = story();
    let after = 1 + story.events.iter().position(|(other, _)| *other == label).expect(label);
    story.events.splice(after..after, events(&story).into_iter().map(|event| ("", event)));
    story.broken()
}

fn shown(label: &str, owes: Owed, counters: [usize; 5], token: i64, hash: Option<&str>) -> Vec<Rule> {
    broken_by(label, |story| {
        let values = story.values(counters, token).as_object().unwrap().clone();
        let shown = Event::Shown { ticket: 1, source: "a1".into(), owes, values, hash: hash.map(Into::into) };
        vec![Event::Asked { ticket: 1 }, shown]
    })
}

#[test]
fn a_server_shows_less_than_it_owes() {
    let (label, behind) = ("at a returned server", [1, 4, 5, 0, 0]);
    for owes in [Owed::Saved, Owed::Edit((2, 6)), Owed::ByServer("b1".into()), Owed::Without("c".into())] {
        assert_eq!(shown(label, owes.clone(), [1, 4, 6, 0, 0], 300, None), []);
        assert_eq!(shown(label, owes, behind, 300, None), [Rule::Stale]);
    }
    for owes in [Owed::Nothing, Owed::Without("b".into())] {
        assert_eq!(shown(label, owes, behind, 300, None), []);
    }
}

#[test]
fn a_server_shows_a_state_that_no_copy_could() {
    assert_eq!(shown("after a delete", Owed::Nothing, [1, 1, 2, 0, 0], 200, None), [Rule::Reordered]);
    // A drag that takes effect a second time beats one that it had lost to.
    assert_eq!(shown("again", Owed::Nothing, [1, 1, 1, 0, 0], 100, None), [Rule::Diverged]);
    assert_eq!(broken_by("again", |_| vec![Event::Unsound { problem: "a cycle".into() }]), [Rule::Violated]);
    assert_eq!(
        broken_by("again", |_| vec![Event::Unexpected { message: "500".into() }]),
        [Rule::WrongAnswer]
    );
}

#[test]
fn the_last_release_or_backup_is_not_what_the_copies_export() {
    assert_eq!(shown("export", Owed::Saved, FINAL, 300, Some("aa")), []);
    assert_eq!(shown("export", Owed::Saved, FINAL, 300, Some("ab")), [Rule::Diverged]);
}

#[test]
fn a_release_changes_or_is_gone() {
    let released = || Event::Released { name: "r".into(), digest: "aa".into() };
    let fetched = |hash: Option<&str>| Event::Fetched {
        name: "r".into(),
        source: "a1".into(),
        hash: hash.map(Into::into),
    };
    assert_eq!(broken_by("again", |_| vec![released(), fetched(Some("aa"))]), []);
    for wrong in [fetched(Some("ab")), fetched(None), released()] {
        assert_eq!(broken_by("again", |_| vec![released(), wrong]), [Rule::ReleaseChanged]);
    }
}

#[test]
fn a_history_lacks_an_edit_or_repeats_one_or_blames_another_user() {
    let traced = |numbers: &[usize], user: &str, recent| {
        let (numbers, users) = (numbers.to_vec(), [user.to_owned()].into());
        let traced = Event::Traced { run: 1, server: "a1".into(), numbers, users, recent };
        broken_by("export", |_| vec![Event::SignedIn { user: "ann".into() }, traced])
    };
    assert_eq!(traced(&[4, 3, 2, 1], "ann", None), []);
    assert_eq!(traced(&[4, 1], "ann", Some(1)), []);
    assert_eq!(traced(&[4, 2, 1], "ann", Some(2)), [Rule::WrongHistory]);
    assert_eq!(traced(&[3, 1], "ann", Some(1)), [Rule::WrongHistory]);
    assert_eq!(traced(&[4, 1], "ann", None), [Rule::WrongHistory]);
    assert_eq!(traced(&[4, 3, 2, 1], "bob", None), [Rule::WrongHistory]);
    for recent in [None, Some(0), Some(2)] {
        assert_eq!(traced(&[4, 3, 3, 2, 1], "ann", recent), [Rule::WrongHistory]);
        assert_eq!(traced(&[4, 2, 3, 1], "ann", recent), [Rule::WrongHistory]);
    }
}

#[test]
fn a_revoked_token_works_or_a_good_one_does_not() {
    for (is_revoked, is_let_in) in [(true, false), (false, true), (true, true), (false, false)] {
        let knocked = Event::Knocked { user: "ann".into(), node: "a1".into(), is_revoked, is_let_in };
        let expected = Vec::from_iter((is_revoked == is_let_in).then_some(Rule::WrongAccess));
        assert_eq!(broken_by("export", |_| vec![knocked]), expected);
    }
}

#[test]
fn a_deleted_release_is_served_or_forgotten() {
    let fetched = |status| Event::FetchedDeleted { name: "r".into(), source: "a1".into(), status };
    assert_eq!(broken_by("export", |_| vec![fetched(410)]), []);
    for status in [200, 404] {
        assert_eq!(broken_by("export", |_| vec![fetched(status)]), [Rule::ReleaseChanged]);
    }
}

#[test]
fn an_import_is_lost_or_torn_or_doubled() {
    let counted = |found, right, is_owed| {
        broken_by("again", |_| vec![Event::Counted { source: "a".into(), made: 9, found, right, is_owed }])
    };
    assert_eq!(counted(0, 0, false), []);
    assert_eq!(counted(0, 0, true), [Rule::Lost]);
    for is_owed in [true, false] {
        assert_eq!(counted(9, 9, is_owed), []);
        assert_eq!(counted(8, 8, is_owed), [Rule::Torn]);
        assert_eq!(counted(9, 8, is_owed), [Rule::Torn]);
        assert_eq!(counted(18, 9, is_owed), [Rule::Phantom]);
    }
}

#[test]
fn a_server_mends_its_layout_or_blames_a_writer_though_nobody_forked() {
    let audited =
        |mended, blamed| broken_by("export", |_| vec![Event::Audited { passed: 3, mended, blamed }]);
    assert_eq!(audited(0, 0), []);
    assert_eq!(audited(1, 0), [Rule::Diverged]);
    assert_eq!(audited(0, 1), [Rule::WrongAccess]);
}

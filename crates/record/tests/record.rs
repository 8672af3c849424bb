//! Writing rows, and reading inboxes back.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Field, Handle, Id, Layout, Priority, Value, Writer};
use loft_record::{Change, Inbox, MAX_OPEN_ENTRIES, Record, Side, Terms};
use loft_settlement::lost::{Closing, Entry, Grave, Key, Row, Shape, Thing, Work};
use loft_wire::{Author, Bookmark, InboxRequest, Reading, ToServer, Whose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ANN: Author = Author(1);
const BOB: Author = Author(2);

struct Server {
    record: Record,
    library: BTreeMap<String, Vec<u8>>,
    terms: Terms,
    time_us: u64,
    epoch: u64,
}

impl Server {
    fn new(run_bytes: u64) -> Self {
        let terms = Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: 0, run_bytes };
        Self { record: Record::default(), library: BTreeMap::new(), terms, time_us: 0, epoch: 0 }
    }

    fn cut(&mut self, rows: impl IntoIterator<Item = Row>) -> BTreeSet<Writer> {
        self.time_us += 1;
        let (rows, times_us) = (Vec::from_iter(rows), self.time_us - 1..self.time_us);
        self.record.write(rows, &Layout::new(), times_us, self.terms, &mut self.library).unwrap()
    }

    /// Follows an inbox on a new connection, for one page. Returns its changes, and whether there is more.
    fn turn(&mut self, inbox: &mut Inbox, page_bytes: usize) -> (Vec<Change>, bool) {
        let ToServer::Inbox(InboxRequest::Follow { id, whose, after, least }) = inbox.follow() else {
            panic!()
        };
        let reading = Reading { ticket: 0, whose, definers: Vec::new(), after, least };
        let page = self.record.inboxes(0).page(self.epoch, &reading, page_bytes, &mut self.library).unwrap();
        assert!(page.rows.as_ref().map_or(0, |rows| rows.len()) < page_bytes + 200, "a page is too long");
        let has_more = page.has_more;
        (inbox.take(id, page).unwrap().unwrap().0, has_more)
    }

    fn read(&mut self, whose: Whose) -> Inbox {
        let mut inbox = Inbox::new(whose);
        while self.turn(&mut inbox, 1 << 20).1 {}
        inbox
    }

    fn count(&mut self, user: Author) -> usize {
        self.read(Whose::User(user)).entries().count()
    }
}

fn op(user: Author, run: u64, time_us: u64) -> Priority {
    Priority::new(time_us, user.writer(run), 0)
}

fn shape(number: u64) -> Shape {
    Shape { handle: Handle::first(Id::new(number, 1, 0)), name: format!("S{number}") }
}

fn lost(id: Priority, on: u64, winner: Option<Priority>) -> Row {
    let work = Work::Write { shape: shape(on), field: Field::X, value: Value::Number(1) };
    Row::Lost(Entry { id, work, winner, sure: true }.into())
}

fn wrote(on: u64, write: Priority) -> Row {
    Row::Wrote { shape: shape(on).identity(), field: Field::X, write }
}

fn closed(id: Priority, closing: Closing, user: Author) -> Row {
    Row::Closed { key: Key::Work(id), closing, by: Writer::from_random(user.writer(9)) }
}

fn buried(number: u64) -> Row {
    Row::Buried(
        Grave { shape: shape(number), deletion: op(BOB, 1, number), pieces: Default::default() }.into(),
    )
}

#[test]
fn a_later_write_closes_an_entry_for_both_if_it_is_the_same_users_or_with_the_secret_the_same_writers() {
    let mut server = Server::new(1 << 20);
    let (secret, winner) = (Author::SECRET, Some(op(BOB, 1, 20)));
    server.cut([lost(op(ANN, 1, 10), 1, winner), lost(op(secret, 1, 10), 1, winner)]);
    let others = [
        wrote(1, op(BOB, 1, 30)),
        wrote(2, op(ANN, 1, 30)),
        wrote(1, op(ANN, 2, 5)),
        wrote(1, op(secret, 2, 30)),
    ];
    assert!(server.cut(others).is_empty(), "a row that closes nothing is not written");
    assert_eq!([ANN, secret, BOB].map(|user| server.count(user)), [1, 1, 2]);
    server.cut([wrote(1, op(ANN, 2, 40)), wrote(1, op(secret, 1, 40))]);
    assert_eq!([ANN, secret, BOB].map(|user| server.count(user)), [0; 3]);
}

#[test]
fn one_who_keeps_an_id_has_no_side_of_the_renaming_and_cannot_close_it() {
    let (mut server, id) = (Server::new(1 << 20), op(ANN, 1, 20));
    let work = Work::Renamed { thing: Thing::Shape, from: "V".into(), to: "V~1".into() };
    server.cut([Row::Lost(Entry { id, work, winner: Some(op(BOB, 1, 10)), sure: true }.into())]);
    let by = Writer::from_random(BOB.writer(1));
    server.cut(Closing::ALL.map(|closing| Row::Closed { key: Key::Name(id), closing, by }));
    assert_eq!([ANN, BOB].map(|user| server.count(user)), [1, 0]);
}

#[test]
fn those_who_share_the_secret_read_by_their_writers() {
    let mut server = Server::new(300);
    server.cut((1..=20).map(|run| lost(op(Author::SECRET, run, run), run, Some(op(Author::SECRET, 50, 50)))));
    let inbox = server.read(Whose::Writers(vec![3, 17]));
    let read = Vec::from_iter(inbox.entries().map(|it| (it.side, it.entry.loser().get())));
    assert_eq!(read, [(Side::Loser, 3), (Side::Loser, 17)]);
    assert_eq!(server.count(Author::SECRET), 40);
}

#[test]
fn a_reader_that_takes_small_pages_at_odd_times_only_ever_shows_the_inbox_as_of_some_cut() {
    for seed in 0..50 {
        let (mut random, mut server) = (ChaCha8Rng::seed_from_u64(seed), Server::new(700));
        let (mut inbox, mut open, mut shown) =
            (Inbox::new(Whose::User(ANN)), BTreeSet::new(), BTreeSet::new());
        for _ in 0..200 {
            let opened =
                Vec::from_iter((0..random.random_range(0..4)).map(|run| op(ANN, run, server.time_us + 1)));
            open.extend(&opened);
            let gone = Vec::from_iter(open.extract_if(.., |_| random.random_ratio(1, 10)));
            let closings = gone.into_iter().map(|id| match random.random() {
                true => Row::Named { first: id, last: id },
                false => closed(id, Closing::DismissedByLoser, ANN),
            });
            let winner = Some(op(BOB, 1, 1));
            server.cut(
                Vec::from_iter(closings).into_iter().chain(opened.iter().map(|&id| lost(id, 1, winner))),
            );
            server.epoch += u64::from(random.random_ratio(1, 50));
            while random.random_ratio(3, 4) {
                let (changes, has_more) = server.turn(&mut inbox, seed as usize % 2 * 300);
                assert!(changes.is_empty() || !has_more);
                for change in changes {
                    assert!(match change {
                        Change::Opened(it) => shown.insert(it.entry.id),
                        Change::Closed(it) => shown.remove(&it.entry.id),
                    });
                }
                assert!(has_more || shown == open, "seed {seed}");
            }
        }
        while server.turn(&mut inbox, seed as usize % 2 * 300).1 {}
        assert_eq!(BTreeSet::from_iter(inbox.entries().map(|it| it.entry.id)), open, "seed {seed}");
        assert!(inbox.is_read() && server.record.volumes().count() > 10);
        assert_eq!(Record::decode(&server.record.encode()).unwrap(), server.record);
    }
}

#[test]
fn the_budget_drops_the_oldest_graves_and_never_an_entry_or_the_grave_that_it_has() {
    let mut server = Server::new(1_000);
    server.terms.budget_bytes = 3_000;
    server.cut([buried(1), lost(op(ANN, 1, 10), 1, None)]);
    server.cut((2..1_000).map(buried));
    let graves = server.record.graves([1, 999].map(|it| shape(it).identity()), &mut server.library).unwrap();
    assert_eq!(Vec::from_iter(graves.iter().map(|it| &it.shape.name)), ["S999"]);
    assert!(server.record.volume_sizes().sum::<u64>() <= 3_000);
    for user in [ANN, BOB] {
        let inbox = server.read(Whose::User(user));
        assert_eq!(Vec::from_iter(inbox.entries().map(|it| it.grave.is_some())), [true]);
    }
}

#[test]
fn an_entry_that_memory_has_no_room_for_stays_open_and_each_side_can_dismiss_it() {
    let (mut server, oldest) = (Server::new(4 << 20), op(ANN, 1, 1));
    server.cut([lost(oldest, 1, Some(op(BOB, 1, 2)))]);
    server.cut((0..MAX_OPEN_ENTRIES as u64).map(|index| lost(op(Author(3), 1, 5 + index), 2, None)));
    server.cut([wrote(1, op(ANN, 1, 3)), closed(oldest, Closing::Restored, Author(4))]);
    assert_eq!([ANN, BOB].map(|user| server.count(user)), [1, 1]);
    server.cut([closed(oldest, Closing::DismissedByLoser, ANN)]);
    assert_eq!([ANN, BOB].map(|user| server.count(user)), [0, 1]);
    server.cut([closed(oldest, Closing::DismissedByWinner, BOB)]);
    assert_eq!(server.count(BOB), 0);
    assert_eq!(server.record.inboxes(0).end(0), Bookmark { epoch: 0, rows: MAX_OPEN_ENTRIES as u64 + 5 });
}

#[test]
fn work_on_a_shared_identity_has_an_entry_for_each_shape_in_any_order_and_restoring_one_closes_both() {
    let grave = |name: &str| {
        let shape = Shape { name: name.into(), ..shape(5) };
        Row::Buried(
            Grave { deletion: shape.identity().with_part(800), shape, pieces: Default::default() }.into(),
        )
    };
    let work = || lost(op(ANN, 1, 10), 5, None);
    let orders = [["West", "East"], ["East", "West"]].into_iter().flat_map(|[first, second]| {
        let together = vec![vec![grave(first), grave(second), work()]];
        [together, vec![vec![grave(first)], vec![grave(second)], vec![work()]]]
    });
    for (cuts, chosen) in orders.zip([0, 1, 1, 0]) {
        let mut server = Server::new(1);
        cuts.into_iter().for_each(|rows| _ = server.cut(rows));
        let inbox = server.read(Whose::User(ANN));
        let reports = loft_record::Report::gather(inbox.entries().map(|it| (it, false)), &Layout::new());
        let told = Vec::from_iter(reports.iter().map(|it| (it.matter.attributes().remove(0).0, it.sure)));
        assert_eq!(told, ["East.x", "West.x"].map(|it| (it.to_owned(), false)));
        assert!(inbox.entries().all(|it| it.grave.as_ref().map(|it| &it.shape) == it.entry.shape()));
        server.cut([closed(reports[chosen].keys[0].priority(), Closing::Restored, ANN)]);
        assert_eq!(server.count(ANN), 0);
    }
}

#[test]
fn both_halves_of_a_rejected_relation_are_one_report() {
    use loft_layout::{Piece, Rejection, RelationKey, Request};
    let (user, mut server) = (Author(7), Server::new(1 << 20));
    let rejected = |(part, id): (u32, &str)| {
        let (at, text) =
            (op(user, 1, 10).with_part(part), RelationKey::drawn_from(&id).added_to("A.x = B.x"));
        let piece = Piece::new(Request::Check { check: id.into(), rule: text }, |_| Some(shape(1).handle));
        let rejection = Rejection::forgotten(at, id.into()).into();
        let work = Work::Rejected { rejection, piece: piece.unwrap().into() };
        Row::Lost(Entry { id: at, work, winner: None, sure: true }.into())
    };
    server.cut([(8, "row"), (16, "row"), (24, "pitch")].map(rejected));
    let inbox = server.read(Whose::User(user));
    let reports = loft_record::Report::gather(inbox.entries().map(|it| (it, false)), &Layout::new());
    assert_eq!(Vec::from_iter(reports.iter().map(|it| (it.keys.len(), it.pieces.len()))), [(2, 2), (1, 1)]);
}

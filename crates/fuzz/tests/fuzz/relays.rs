//! A relay between a server and two copies. They run once, and the relay and the server are then each run alone on
//! mutants of what they took in.

use std::collections::{BTreeMap, VecDeque};

use loft_fuzz::Input;
use loft_relay::{Action, Config, Link, Purpose, Relay, vet};
use loft_server::Notice;
use loft_wire::{Decoder, Hello};

use crate::machines::{ACT, FRAME, HELLO, Node, PEER, Person, RELAY_HELLO, TICK, TICK_US, fuzz, piece};

const SERVER: usize = 0;
const RELAY: usize = 1;
const PEOPLE: usize = 2;

/// To it, a `PEER` piece is a frame from its server.
struct RelayNode {
    relay: Relay,
    now_us: u64,
    decoders: BTreeMap<u8, Decoder>,
    is_well_fed: bool,
}

impl RelayNode {
    fn new() -> Self {
        let config =
            Config { silence_us: 4 * TICK_US, stall_us: 4 * TICK_US, ..Config::new("main", "", 1, 1) };
        RelayNode { relay: Relay::new(config, 0), now_us: 0, decoders: BTreeMap::new(), is_well_fed: true }
    }

    fn receive(&mut self, piece: &[u8]) -> Option<()> {
        match *piece {
            [TICK, _] => self.now_us += TICK_US,
            [HELLO, copy, ref bytes @ ..] if !self.decoders.contains_key(&copy) => {
                self.relay.handle_hello(self.now_us, copy.into(), Hello::decode(bytes).ok()?);
                self.decoders.insert(copy, Decoder::default());
            }
            [FRAME, copy, ref bytes @ ..] => {
                let message = self.decoders.get_mut(&copy)?.push(bytes).ok()??;
                self.relay.handle_copy(self.now_us, copy.into(), message);
            }
            [PEER, link, ref bytes @ ..] => self.relay.handle_frame(self.now_us, Link(link.into()), bytes),
            _ => return None,
        }
        Some(())
    }

    fn take(&mut self, piece: &[u8]) -> Vec<Action> {
        self.is_well_fed &= self.receive(piece).is_some();
        let mut outputs = Vec::new();
        for _ in 0..1000 {
            let mut has_worked = false;
            for action in self.relay.poll(self.now_us) {
                if let Action::Vet(copy, edits) = action {
                    self.relay.handle_vetted(self.now_us, copy, vet(edits));
                    has_worked = true;
                } else {
                    outputs.push(action);
                }
            }
            if !has_worked {
                std::hint::black_box((self.relay.status(), self.relay.next_deadline_us()));
                return outputs;
            }
        }
        panic!("the relay vets edits without end");
    }
}

/// What the server and the relay took in. The second copy comes late.
fn session() -> Vec<Input> {
    let (mut server, mut relay) = (Node::new(0, 1), RelayNode::new());
    let (mut people, mut recordings) = ([Person::new(0), Person::new(1)], vec![Input::new(); PEOPLE + 2]);
    for step in 0..64 {
        let mut queue: VecDeque<_> = (0..PEOPLE + 2).map(|node| (node, piece(TICK, 0, &[]))).collect();
        queue.extend((16..48).contains(&step).then(|| (PEOPLE + step / 36, piece(ACT, step, &[]))));
        while let Some((me, input)) = queue.pop_front() {
            match me {
                _ if step < [0, 6, 12, 30][me] => continue,
                SERVER => queue.extend(server.take(&input).into_iter().filter_map(|action| match action {
                    loft_server::Action::ToCopy { copy, frame } => {
                        Some((RELAY, piece(PEER, copy as usize, &frame)))
                    }
                    _ => None,
                })),
                RELAY => queue.extend(relay.take(&input).into_iter().filter_map(|action| match action {
                    Action::Connect { link, purpose, hello, .. } => {
                        let kind = if purpose == Purpose::Feed { RELAY_HELLO } else { HELLO };
                        Some((SERVER, piece(kind, link.0 as usize, &hello)))
                    }
                    Action::Send { link, frame } => Some((SERVER, piece(FRAME, link.0 as usize, &frame))),
                    Action::ToCopy { copy, frame } => {
                        Some((PEOPLE + copy as usize % 2, piece(FRAME, copy as usize / 2, &frame)))
                    }
                    _ => None,
                })),
                _ => {
                    queue.extend(people[me - PEOPLE].answer(me - PEOPLE, &input).map(|piece| (RELAY, piece)))
                }
            }
            recordings[me].push(input);
        }
    }
    assert!(people.iter().all(|person| person.copy.unsaved() == 0 && person.copy.vector().rulings > 2));
    assert!(relay.relay.status().snapshots_fetched > 0);
    recordings
}

#[test]
fn a_relay_takes_anything_from_its_copies_and_its_server() {
    fuzz("relay", 5000, session().remove(RELAY), &|input| {
        let mut relay = RelayNode::new();
        input.iter().for_each(|piece| _ = relay.take(piece));
        relay.is_well_fed && relay.relay.status().problem.is_none()
    });
}

#[test]
fn nothing_from_a_relay_stops_a_server() {
    fuzz("server-from-a-relay", 2000, session().remove(SERVER), &|input| {
        let mut node = Node::new(0, 1);
        for action in input.iter().flat_map(|piece| node.take(piece)) {
            assert!(!matches!(action, loft_server::Action::Notice(Notice::Failed(_))), "{action:?}");
        }
        node.is_well_fed
    });
}

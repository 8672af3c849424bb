//! One copy that holds no layout. It does not dial again when a connection ends, but goes on with the other.

use std::cell::RefCell;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use loft_authoring::Authoring;
use loft_copy::wait::Phase;
use loft_copy::{Dozing, Link, Uplink};
use loft_layout::{Edit, Layout, Request, Value, Writer};
use loft_link::{Connector, Socket};
use loft_wire::{Dialled, FeedItem, Hello, Level, MAX_FRAME_BYTES, ToCopy, ToServer, Vector};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::Message;

use crate::plan::{Plan, Post, wall_us};

/// What some copies have found. The pairs are of first and second connections.
#[derive(Default)]
pub struct Tally {
    /// Each edit's time to the last of them.
    pub slowest_us: Vec<u32>,
    /// How long after its time each of their edits was made.
    pub late_us: Vec<u32>,
    pub reads: [u64; 2],
    pub bytes: [u64; 2],
    pub closed: u64,
    pub missing: usize,
}

impl Tally {
    pub fn new(plan: &Plan) -> Self {
        Self { slowest_us: vec![0; plan.edits()], ..Self::default() }
    }

    pub fn plus(mut self, other: Self) -> Self {
        self.slowest_us.iter_mut().zip(other.slowest_us).for_each(|(own, other)| *own = other.max(*own));
        self.late_us.extend(other.late_us);
        self.reads = [0, 1].map(|side| self.reads[side] + other.reads[side]);
        self.bytes = [0, 1].map(|side| self.bytes[side] + other.bytes[side]);
        Self { closed: self.closed + other.closed, missing: self.missing + other.missing, ..self }
    }
}

type Side = Uplink<Socket>;

struct Copy<'a> {
    plan: &'a Plan,
    tally: &'a RefCell<Tally>,
    post: Post,
    /// The first connection, and the second.
    sides: [Option<Side>; 2],
    vector: Vector,
    /// A bit for each edit that it has had.
    had: Vec<u64>,
    lacking: usize,
}

fn now_us() -> u64 {
    wall_us(SystemTime::now())
}

async fn say(side: &mut Side, messages: &[ToServer]) {
    if messages.is_empty() {
        return;
    }
    let mut frames = futures_util::stream::iter(messages.iter().flat_map(loft_wire::encode));
    // Its end shows when it is next read.
    _ = side.own.send_all(&mut frames.by_ref().map(|frame| Ok(Message::Binary(frame)))).await;
}

async fn next_frame(side: &mut Side) -> Result<Bytes> {
    match side.own.next().await.transpose()? {
        Some(Message::Binary(frame)) => Ok(frame),
        _ => bail!("the connection closed"),
    }
}

/// The writer's next edit, which makes its shape or moves it.
fn author(layout: &mut Layout, writer: u64, random: &mut impl Rng) -> Result<Bytes> {
    let shape = format!("swarm{writer}");
    let mut to =
        |axis| (format!("{shape}.{axis}"), Value::Number(1_000 * random.random_range(200_000..200_100)));
    let request = match layout.shape(&shape) {
        Some(_) => Request::Set { values: vec![to("x"), to("y")] },
        None => Request::Create { shape, kind: "box".into(), values: Vec::new() },
    };
    Ok(layout.author(Writer::from_random(writer), now_us(), &request)?.edit.encode().into())
}

/// Makes a post's edits, and reads until it has everybody's or the time is up.
pub async fn run(connector: &Connector, plan: &Plan, post: Post, tally: &RefCell<Tally>) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(post.writers.iter().sum());
    let mut turns = plan.turns(&post, &mut random);
    let mut layouts = Vec::from_iter(post.writers.iter().map(|_| Layout::new()));
    let (had, lacking) = (vec![0; plan.edits().div_ceil(64)], plan.edits());
    let mut copy = Copy { plan, tally, post, sides: [None, None], vector: Vector::default(), had, lacking };
    for side in [0, 1] {
        copy.open(connector, side)
            .await
            .with_context(|| format!("cannot use {}", copy.post.addresses[side]))?;
    }
    let (mut timer, mut timer_us) = (std::pin::pin!(sleep(Duration::ZERO)), 0);
    while copy.lacking > 0 && copy.sides[0].is_some() && now_us() < plan.end_us() {
        let [first, second] = copy.sides.each_mut().map(|it| OptionFuture::from(it.as_mut().map(next_frame)));
        tokio::select! {
            biased;
            Some(frame) = first => copy.read(0, frame).await,
            Some(frame) = second => copy.read(1, frame).await,
            () = &mut timer => timer_us = 0,
        }
        while let Some((due_us, nth)) = turns.pop_if(|(due_us, _)| *due_us <= now_us()) {
            tally.borrow_mut().late_us.push((now_us() - due_us) as u32);
            copy.send(author(&mut layouts[nth], copy.post.writers[nth], &mut random)?).await;
        }
        copy.tend().await;
        let due_us = turns.last().map_or(plan.end_us(), |&(due_us, _)| due_us);
        let due_us = copy.waking_us().map_or(due_us, |it| it.min(due_us));
        if std::mem::replace(&mut timer_us, due_us) != due_us {
            timer.as_mut().reset(Instant::now() + Duration::from_micros(due_us.saturating_sub(now_us())));
        }
    }
    tally.borrow_mut().missing += copy.lacking;
    Ok(())
}

impl Copy<'_> {
    async fn open(&mut self, connector: &Connector, side: usize) -> Result<()> {
        let cluster = connector.cluster();
        let (path, config) =
            (loft_wire::copy_path(&cluster.layout), loft_link::frames_up_to(MAX_FRAME_BYTES));
        let mut socket = connector.dial(&self.post.addresses[side], &path, config).await?;
        let hello = Hello {
            level: Level::own(),
            secret: cluster.secret.clone(),
            layout: cluster.layout.clone(),
            writers: self.post.writers.clone(),
            makers: Vec::new(),
            permit: None,
            have: (side == 1).then(|| self.vector.clone()),
            needs: Vector::default(),
            purpose: [Dialled::Opening, Dialled::Second][side],
        };
        socket.send(Message::Binary(hello.encode())).await?;
        self.sides[side] = Some(Uplink::new(Link(0), side, now_us(), 0, socket));
        while let Some(uplink) = self.sides[side].as_mut().filter(|it| it.phase != Phase::Live) {
            let frame = next_frame(uplink).await?;
            self.hear(side, &frame).await?;
        }
        Ok(())
    }

    /// Takes a frame, and all that have come behind it.
    async fn read(&mut self, side: usize, frame: Result<Bytes>) {
        self.tally.borrow_mut().reads[side] += u64::from(self.post.is_timed);
        let mut next = Some(frame);
        while let Some(frame) = next {
            if let Err(error) = async { self.hear(side, &frame?).await }.await {
                eprintln!("a connection ended: {error}");
                self.tally.borrow_mut().closed += 1;
                self.sides[side] = None;
            }
            next = self.sides[side].as_mut().and_then(|it| next_frame(it).now_or_never());
        }
    }

    async fn hear(&mut self, side: usize, frame: &[u8]) -> Result<()> {
        self.tally.borrow_mut().bytes[side] += if self.post.is_timed { frame.len() as u64 } else { 0 };
        let ([first, second], now_us) = (&mut self.sides, now_us());
        let (own, other) = if side == 0 { (first, second) } else { (second, first) };
        let own = own.as_mut().expect("it has just been read");
        match own.hear(now_us, frame)? {
            Some(ToCopy::Error { message, .. }) => bail!(message),
            Some(ToCopy::Snapshot { vector, .. }) => self.vector = vector,
            Some(ToCopy::Probe) => say(own, &[ToServer::Echo]).await,
            Some(ToCopy::Withheld { nap, vector, sendings }) => {
                let wake = own.hear_withheld(now_us, nap, &vector, sendings);
                say(own, wake.as_slice()).await;
            }
            Some(ToCopy::CaughtUp) => own.phase = Phase::Live,
            Some(ToCopy::Packed(packed)) => {
                let mut items = own.unpacker.unpack_beyond(&packed, own.arrears.owed())?;
                items.retain_mut(|it| own.arrears.sift(now_us, it, other.as_mut().map(|it| &mut it.arrears)));
                items.iter().try_for_each(|item| self.take(now_us, item))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn take(&mut self, now_us: u64, item: &FeedItem) -> Result<()> {
        item.advance(&mut self.vector);
        let FeedItem::Batch { edits, .. } = item else { return Ok(()) };
        let slowest_us = &mut self.tally.borrow_mut().slowest_us;
        for edit in edits {
            let (writer, seq, made_us) = Edit::heading(edit)?;
            let is_new = |number: &usize| self.had[number / 64] >> (number % 64) & 1 == 0;
            let Some(number) = self.plan.number(writer.get(), seq).filter(is_new) else { continue };
            self.had[number / 64] |= 1 << (number % 64);
            self.lacking -= 1;
            if self.post.is_timed {
                slowest_us[number] = slowest_us[number].max(now_us.saturating_sub(made_us) as u32);
            }
        }
        Ok(())
    }

    async fn send(&mut self, edit: Bytes) {
        for side in self.sides.iter_mut().flatten() {
            let messages =
                [ToServer::After(side.arrears.owed().clone()), ToServer::Edits(vec![edit.clone()])];
            say(side, &messages[usize::from(side.arrears.is_clear())..]).await;
        }
    }

    fn waking_us(&self) -> Option<u64> {
        self.sides[1].as_ref()?.waking_us(self.sides[0].as_ref()?)
    }

    /// Has the second connection doze, wake or become the first when a full copy's would.
    async fn tend(&mut self) {
        let [first, Some(second)] = &mut self.sides else { return };
        if let Some(first) = first.as_ref().filter(|first| !first.is_outrun_by(second, now_us())) {
            let message = second.tend_nap(first, now_us(), Dozing::default());
            say(second, message.as_slice()).await;
        } else {
            let wake = second.wake(now_us());
            say(second, wake.as_slice()).await;
            self.sides.swap(0, 1);
            for (side, second) in self.sides.iter_mut().zip([false, true]) {
                OptionFuture::from(
                    side.as_mut().map(async |it| say(it, &[ToServer::Become { second }]).await),
                )
                .await;
            }
        }
    }
}

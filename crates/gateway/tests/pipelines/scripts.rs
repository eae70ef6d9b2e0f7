//! Golden scripts: the life of a command, step by step, with the replicas played by the script.
//!
//! The key `bar` is in shard 0 and `foo` in shard 1. `s0` and `s1` are their nearest replicas, and `far`
//! is shard 0's next nearest. After a deliberate change, run with `UPDATE_GOLDENFILES=1` and read the diff.
//!
//! A script that begins with `cluster` has a client of the cluster address, and `s0` is on another node.

use std::error::Error;
use std::fmt::Write;
use std::time::Duration;

use goldenscript::{Command, Context, Runner};
use waybill_gateway::{ClientId, Entrance, ReplicaId};
use wire::{
    Answer, Op, OpId, Outcome, Outcomes, Request, Reservation, Response, Submit, Time, TimeBound,
    split_ops,
};

use super::rig::{FAR, NEAR, Rig, open};

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

const REPLICAS: [(&str, ReplicaId); 3] = [("s0", NEAR[0]), ("s1", NEAR[1]), ("far", FAR)];

struct Story {
    rig: Rig,
    client: ClientId,
    /// For each shard, the number of the last outcomes that the script has given.
    outcomes: [u64; 2],
    told: String,
}

impl Story {
    /// Makes a replica give the response that the command describes.
    fn respond(
        &mut self,
        replica: ReplicaId,
        words: &[&str],
        number: impl Fn(&str) -> u64,
    ) -> Fallible {
        let reply = |text: &str| format!("{text}\r\n").into_bytes();
        let response = match *words {
            ["down"] => {
                self.rig.gateway.handle_link_down(self.rig.now, replica);
                return Ok(());
            }
            ["up"] => {
                self.rig.open(replica, Duration::ZERO);
                return Ok(());
            }
            ["slow"] => Response::Status(wire::Status { term: None, slow: true, ..open() }),
            ["recovered"] => Response::Status(open()),
            ["bound"] => Response::TimeBound(TimeBound {
                below: number("below"),
                time: Time::from_nanos(number("time")),
            }),
            ["reserved"] => Response::Reserved(Reservation {
                round: number("round"),
                time: Time::from_nanos(number("time")),
            }),
            ["refuse"] => Response::Unanswerable(number("read")),
            ["grown"] => Response::Grown(self.client),
            ["resume", line] => Response::Resume(Answer {
                work: 0,
                id: number("read"),
                stamp: Time::from_nanos(number("from")),
                valid_until: Time::from_nanos(number("until")),
                reply: Op::Command(line.split(' ').map(|it| it.to_owned().into()).collect())
                    .encode(resp::Protocol::Resp2),
            }),
            ["answer", text] => Response::Answer(Answer {
                work: 0,
                id: number("read"),
                stamp: Time::from_nanos(number("from")),
                valid_until: Time::from_nanos(number("until")),
                reply: reply(text).into(),
            }),
            ref outcomes => {
                let (mut codes, mut replies) = (Vec::new(), Vec::new());
                for &word in outcomes {
                    let (outcome, reply) = match word {
                        "parked" => (Outcome::Parked, Vec::new()),
                        "void" => (Outcome::Void, Vec::new()),
                        "superseded" => (Outcome::Superseded, Vec::new()),
                        text => (Outcome::Replied, reply(text)),
                    };
                    codes.push(outcome.code(reply.len()));
                    replies.extend(reply);
                }
                self.outcomes[replica.shard] += 1;
                Response::Outcomes(Outcomes {
                    number: self.outcomes[replica.shard],
                    first: OpId { seq: number("batch"), index: 0 },
                    time: Time::from_nanos(number("time")),
                    codes,
                    replies: replies.into(),
                    ..Outcomes::default()
                })
            }
        };
        self.rig.respond(replica, response);
        Ok(())
    }

    /// Takes a turn, and notes what the gateway says. Replicas answer pings by themselves.
    fn turn(&mut self) -> Fallible {
        self.rig.advance();
        let millis = self.rig.now.as_millis();
        while let Some((replica, request)) = self.rig.gateway.poll_request() {
            let name = REPLICAS.iter().find(|known| known.1 == replica).ok_or("unknown replica")?.0;
            if request == Request::Ping(()) {
                let clock = Time::ZERO + self.rig.now;
                self.rig.respond(replica, Response::Pong(wire::Status { clock, ..open() }));
            } else if let Some(text) = describe(&request) {
                writeln!(self.told, "{millis:>4} ms  {name} <- {text}")?;
            }
        }
        let output = self.rig.gateway.output(self.client);
        for line in str::from_utf8(output)?.lines() {
            writeln!(self.told, "{millis:>4} ms  client <- {line}")?;
        }
        self.rig.gateway.handle_written(self.rig.now, self.client, output.len());
        Ok(())
    }
}

fn describe(request: &Request) -> Option<String> {
    Some(match request {
        Request::Read(read) => {
            let stale = read.stale_floor.map(|floor| format!(", or stale from {floor}"));
            let (op, stale) = (describe_op(&read.op), stale.unwrap_or_default());
            format!("read {} [{op}] from {}{stale}", read.id, read.floor)
        }
        Request::Submit(submit) if submit.batch.seq == 0 => {
            let batch = &submit.batch;
            let cancel = batch.cancels.first().filter(|_| batch.renewal.is_none())?;
            let reason = if cancel.timed_out { "timeout" } else { "withdrawal" };
            format!("{reason} of the pop in batch {}", cancel.op.seq)
        }
        Request::Submit(submit) => {
            let Submit { batch, floor, at, .. } = &**submit;
            let ops: Vec<_> = split_ops(&batch.whole_ops()).map(describe_op).collect();
            let time = at.map_or_else(|| format!("above {floor}"), |time| format!("at {time}"));
            let place =
                batch.places.first().map(|place| format!(", in line since {}", place.since));
            format!("batch {} [{}] {time}{}", batch.seq, ops.join(", "), place.unwrap_or_default())
        }
        Request::TimeBound(below) => format!("time bound of batches below {below}?"),
        Request::Reserve(reserve) => format!("reserve for round {}", reserve.round),
        Request::Release(()) => "release".into(),
        _ => return None,
    })
}

fn describe_op(op: &[u8]) -> String {
    let words = |args: &[bytes::Bytes]| String::from_utf8_lossy(&args.join(&b' ')).into_owned();
    match Op::decode(op.to_vec().into()) {
        Ok((Op::Command(args), _)) => words(&args),
        Ok((Op::Once(_, args), _)) => format!("once {}", words(&args)),
        Ok((other, _)) => format!("{other:?}"),
        Err(_) => "blank".into(),
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Fallible<String> {
        let mut arguments = command.consume_args();
        let words: Vec<_> = std::iter::from_fn(|| arguments.next_pos()).collect();
        let numbers: Vec<_> = std::iter::from_fn(|| arguments.next_key()).collect();
        let number = |key: &str| {
            let value = numbers.iter().find(|pair| pair.0 == key).map_or("0", |pair| pair.1);
            value.parse().expect("a named argument is a number")
        };
        match (&command.name[..], &words[..]) {
            ("client", lines) => self.rig.send(self.client, &(lines.join("\r\n") + "\r\n")),
            ("cluster", []) => {
                self.rig = Rig::in_cluster();
                self.client = self.rig.client_at(Entrance::Cluster);
            }
            ("admin", [line]) => {
                let admin = self.rig.client();
                self.rig.send(admin, &format!("{line}\r\n"));
                self.turn()?;
            }
            ("wait", [millis]) => {
                for _ in 0..millis.parse()? {
                    self.rig.now += Duration::from_millis(1);
                    self.turn()?;
                }
            }
            (name, words) => {
                let replica =
                    REPLICAS.iter().find(|known| known.0 == name).ok_or("unknown command")?;
                self.respond(replica.1, words, number)?;
            }
        }
        self.turn()?;
        Ok(std::mem::take(&mut self.told))
    }
}

#[test]
fn every_script_goes_as_recorded() {
    for script in std::fs::read_dir("tests/scripts").unwrap() {
        let mut rig = Rig::new();
        let client = rig.client();
        let mut story = Story { rig, client, outcomes: [0; 2], told: String::new() };
        goldenscript::run(&mut story, script.unwrap().path()).unwrap();
    }
}

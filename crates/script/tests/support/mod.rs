//! What the tests and the example `prices` share: a host, and the cases of `costly.txt`.
#![allow(dead_code)]

use bytes::Bytes;
use resp::Reply;
use waybill_script::{CompileError, Host, Input, Script, Stopped, run};

pub const WORK: usize = 48_000_000;

/// Answers every command with its name.
pub struct Meter {
    pub left: Option<usize>,
    pub refusal: Option<&'static str>,
}

impl Meter {
    pub fn with(work: usize) -> Meter {
        Meter { left: Some(work), refusal: None }
    }
}

impl Host for Meter {
    fn level(&self) -> level::Level {
        level::Level::FIRST
    }

    fn call(&mut self, args: &[Bytes]) -> Reply {
        self.charge(100);
        Reply::Bulk(args[0].clone())
    }

    fn permits(&self, _: &[Bytes]) -> Option<bool> {
        Some(true)
    }

    fn refuse(&mut self, reason: &'static str) {
        self.refusal = Some(reason);
    }

    fn charge(&mut self, work: usize) -> Option<usize> {
        self.left = self.left?.checked_sub(work);
        self.left
    }
}

/// The result, and the work that was left. Compiling is free.
pub fn run_within(work: usize, source: &str) -> (Result<Reply, Stopped>, Option<usize>) {
    let mut meter = Meter::with(work);
    (run_on(&mut meter, source), meter.left)
}

pub fn run_on(meter: &mut Meter, source: &str) -> Result<Reply, Stopped> {
    let input = Input { keys: &[], arguments: &[], seed: 7, is_repeat: false };
    match Script::compile(source.as_bytes(), |_| Ok(())) {
        Ok(script) => run(&script, &input, meter),
        Err(CompileError::Invalid(reply)) => Ok(reply),
        Err(CompileError::Refused(reason)) => {
            meter.refuse(reason);
            Err(Stopped)
        }
    }
}

/// One line of `costly.txt`.
pub struct Case {
    pub least_price: usize,
    pub setup: &'static str,
    pub work: &'static str,
}

impl Case {
    pub fn all() -> impl Iterator<Item = Case> {
        let lines = include_str!("../costly.txt").lines();
        lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
            let [price, setup, work] = *Vec::from_iter(line.split('|').map(str::trim)) else {
                panic!("{line}")
            };
            Case { least_price: price.parse().unwrap(), setup, work }
        })
    }

    /// A script that does the work so many times, and returns 1.
    pub fn script(&self, times: usize) -> String {
        // Lua hashes a number by the sum of its two halves.
        let colliding = "local function colliding(i)
            return (struct.unpack('d', struct.pack('II', 2^30 - i, 2^30 + i))) end";
        let Case { setup, work, .. } = self;
        expand(&format!("{colliding} {setup} for _ = 1, {times} do {work} end return 1"))
    }
}

/// Turns `@3(a#,)` into `a0, a1, a2,`.
fn expand(text: &str) -> String {
    let Some((before, rest)) = text.split_once('@') else { return text.into() };
    let (count, rest) = rest.split_once('(').unwrap();
    let (piece, rest) = rest.split_once(')').unwrap();
    let copies = (0..count.parse().unwrap()).map(|it: u32| piece.replace('#', &it.to_string()));
    format!("{before}{}{}", Vec::from_iter(copies).join(" "), expand(rest))
}

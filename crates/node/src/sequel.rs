//! What a process does once its node has stopped serving.
//!
//! A node's threads and sockets last as long as its program runs. So it restarts, or gives up its seat, by
//! running its program anew. It keeps its process id, and whoever supervises it sees nothing of that.

use std::os::unix::process::CommandExt;
use std::sync::{Arc, Mutex, mpsc};
use std::{env, io, process, thread};

use rustix::process::{WaitOptions, wait};

/// Tells a program why the one before it in this process has ended.
const VARIABLE: &str = "WAYBILL_RUNS_ANEW";

/// If several are asked for, the last in this list is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Then {
    Restart,
    /// Wait as a spare, while another node takes the seat.
    StepAside,
    /// Find out, as a spare, whether another node has taken the seat.
    Retire,
    Exit,
}

impl Then {
    /// Returns a function that runs the installed program with the same arguments, unless it is given [`Then::Exit`].
    /// Call this before the node starts, since a program inherits the priority of the thread that runs it.
    pub fn prepare() -> impl FnOnce(Then) -> io::Result<()> {
        let (sender, asked) = mpsc::channel();
        let thread = thread::spawn(move || asked.recv().map_or(Ok(()), Then::carry_out));
        move |then| {
            _ = sender.send(then);
            thread.join().expect("it does not panic")
        }
    }

    fn carry_out(self) -> io::Result<()> {
        if self == Then::Exit {
            return Ok(());
        }
        let mut words = env::args_os();
        let program = words.next().ok_or(io::ErrorKind::NotFound)?;
        Err(process::Command::new(program).args(words).env(VARIABLE, format!("{self:?}")).exec())
    }

    /// What the program before this one asked for, if this process has run another.
    pub(crate) fn inherited() -> Option<Then> {
        let word = env::var(VARIABLE).ok()?;
        [Then::Restart, Then::StepAside, Then::Retire]
            .into_iter()
            .find(|it| format!("{it:?}") == word)
    }
}

/// Collects the watchers of the program before this one. Call it only while this one has no children.
pub(crate) fn reap_inherited_children() {
    while Then::inherited().is_some() && matches!(wait(WaitOptions::NOHANG), Ok(Some(_))) {}
}

/// Has the node stop politely. Any thread may use it.
#[derive(Clone)]
pub(crate) struct Leaver {
    then: Arc<Mutex<Option<Then>>>,
    begin: crate::Wake,
}

impl Leaver {
    /// `begin` is called once, at the first request.
    pub fn new(begin: crate::Wake) -> Leaver {
        Leaver { then: Arc::default(), begin }
    }

    pub fn leave(&self, then: Then) {
        let mut asked = self.then.lock().expect("no holder panics");
        if asked.is_none() {
            (self.begin)();
        }
        *asked = Some(then).max(*asked);
    }

    pub fn asked(&self) -> Option<Then> {
        *self.then.lock().expect("no holder panics")
    }
}

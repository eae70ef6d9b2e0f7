//! Changing a running proxy's conditions or routes: one line of JSON in, one line back once it is in force.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mio::Waker;
use serde::{Deserialize, Serialize};

use super::{Conditions, Route};

const TIMEOUT: Duration = Duration::from_secs(20);
const DONE: &[u8; 3] = b"ok\n";

const LINE_BYTES_MAX: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Setting {
    Conditions([Conditions; 2]),
    Routes(Vec<Route>),
    Stranded(Vec<u16>),
}

pub(super) struct Change {
    pub setting: Setting,
    caller: TcpStream,
}

impl Change {
    pub fn acknowledge(mut self) {
        // A caller that has gone needs no answer.
        let _ = self.caller.write_all(DONE);
    }
}

/// Returns once the proxy that listens at `control` applies `conditions`.
pub fn set_conditions(control: SocketAddr, conditions: [Conditions; 2]) -> Result<()> {
    send(control, &Setting::Conditions(conditions))
}

/// Returns once it listens for just these routes. The connections that it has made go on.
pub fn set_routes(control: SocketAddr, routes: Vec<Route>) -> Result<()> {
    send(control, &Setting::Routes(routes))
}

/// Returns once it cuts all traffic to and from the nodes with these peer ports, and no longer that of others. A node's
/// connections must come from the address 127.1.0.0 plus its port, and its UDP from that port.
pub fn set_stranded(control: SocketAddr, ports: Vec<u16>) -> Result<()> {
    send(control, &Setting::Stranded(ports))
}

fn send(control: SocketAddr, setting: &Setting) -> Result<()> {
    let exchange = || -> Result<()> {
        let mut socket = TcpStream::connect(control)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.write_all(format!("{}\n", serde_json::to_string(setting)?).as_bytes())?;
        let mut answer = [0; DONE.len()];
        socket.read_exact(&mut answer)?;
        ensure!(answer == *DONE, "something else listens there");
        Ok(())
    };
    exchange().with_context(|| format!("the delay proxy at {control} does not answer"))
}

pub(super) fn serve(listener: TcpListener, waker: Arc<Waker>) -> Receiver<Change> {
    let (changes, receiver) = mpsc::channel();
    thread::spawn(move || {
        loop {
            if let Err(error) = take_one(&listener, &changes, &waker) {
                eprintln!("control connection: {error}");
                thread::sleep(Duration::from_millis(10));
            }
        }
    });
    receiver
}

fn take_one(listener: &TcpListener, changes: &Sender<Change>, waker: &Waker) -> Result<()> {
    let (caller, _) = listener.accept()?;
    caller.set_read_timeout(Some(TIMEOUT))?;
    let mut line = String::new();
    BufReader::new((&caller).take(LINE_BYTES_MAX)).read_line(&mut line)?;
    changes.send(Change { setting: serde_json::from_str(&line)?, caller })?;
    Ok(waker.wake()?)
}

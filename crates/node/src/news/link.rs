//! A link between two machines that know only each other's names. Their seats and their files may differ in any way.

use std::io::Write;
use std::net::TcpStream;

use anyhow::{Context, Result, anyhow};
use cluster::{Config, Contact};
use prost::Message;

use super::message::{Answer, Ask, Request, Response};
use crate::net::Stream;
use crate::net::hello::{self, Hello, Kind};
use crate::net::tls::{self, PeerTls};
use crate::transfer::message::{read, write};

pub fn dial(
    config: &Config,
    tls: Option<&PeerTls>,
    from: &Contact,
    to: &Contact,
) -> Result<Stream> {
    let tls = tls.map(|tls| tls.dial(config, &to.name)).transpose()?;
    let mut stream = Stream::connect(config.dial_contact(&from.region, to), tls)?;
    stream.greet(&Hello::for_news(config, &from.name, &to.name))?;
    Ok(stream)
}

/// Answers the hello of a new connection, on a port that takes no other kind of link.
pub fn accept(
    config: &Config,
    tls: Option<&PeerTls>,
    name: &str,
    socket: TcpStream,
) -> Result<Stream> {
    let mut stream = Stream::new(socket, tls.map(PeerTls::accept).transpose()?)?;
    let hello = Hello::decode(stream.read_greeting()?)?;
    let verdict = match hello.kind == Kind::News as i32 {
        true => admit(config, name, &hello, stream.tls()),
        false => Err(format!("{name} is a spare, and holds no seat")),
    };
    let refusal = verdict.as_ref().err().map(Into::into);
    stream.write_frame(&hello::Answer::new(refusal).encode_to_vec())?;
    verdict.map(|()| stream).map_err(|why| anyhow!(why))
}

/// Checks a hello that has come to the machine of this `name`.
pub fn admit(
    config: &Config,
    name: &str,
    hello: &Hello,
    session: Option<&rustls::Connection>,
) -> Result<(), String> {
    hello.check_cluster(config, name)?;
    let (from, to) = (hello.from.escape_debug(), hello.to.escape_debug());
    if hello.to != name {
        return Err(format!("this is {name}, not {to}; check the peer addresses"));
    }
    // The ban was checked against `node`, if there is one, and the certificate is checked against `from`.
    if hello.node.is_some() {
        return Err(format!("{from} may ask for news only in its own name"));
    }
    let is_certified = || tls::is_certified_as(session, config, &hello.from);
    if config.security.certificates.is_some() && !is_certified() {
        return Err(format!("the certificate is not that of {from}"));
    }
    Ok(())
}

pub fn ask(link: &mut Stream, ask: Ask) -> Result<Answer> {
    send(link, &Request { ask: Some(ask) })?;
    read::<Response>(link)?.answer.context("this release does not know that answer")
}

pub fn send(link: &mut Stream, message: &impl Message) -> Result<()> {
    let mut frame = Vec::new();
    write(&mut frame, message)?;
    link.write_all(&frame)?;
    Ok(link.flush()?)
}

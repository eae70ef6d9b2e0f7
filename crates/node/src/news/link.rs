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
    stream.peer = hello.from;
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::net::TcpListener;
    use std::thread;

    use cluster::{NodeId, ShardId};

    use super::*;
    use crate::certificates;
    use crate::net::hello::{Channel, Identity};
    use crate::net::tls::ForeignTls;

    const FILE: &str = "cluster = 'c'\n\
        security = { certificates = '.', client_tls = true }\n\
        [[user]]\nname = 'worker'\nrole = 'read-only'\ncertificate_login = true\n\
        [[node]]\nname = 'a'\nregion = 'eu'\ndata = 'a'\nshards = [0]\n\
        client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\nhttp = '127.0.0.1:3'\n";

    /// What node `a` says to a link for news and to one for a transfer, from a dialler that shows the pair
    /// `stem` and gives this name. Release 0.2.0 may have listed such a dialler as a spare.
    fn verdicts(stem: &str, name: &str) -> [Result<(), String>; 2] {
        let site = tempfile::tempdir().unwrap();
        let path = |file: &str| site.path().join(file);
        fs::write(path("cluster.toml"), FILE).unwrap();
        let mut config = Config::load(&path("cluster.toml")).unwrap();
        certificates::create(&config).unwrap();
        certificates::issue_for_user(&config, "worker", 1).unwrap();
        let spare = Contact { name: name.into(), ..config.contacts().remove(0) };
        config.spares.push(cluster::Spare::new(spare, Default::default()));
        let node = Identity::new(config.clone(), NodeId(0)).unwrap();
        let [chain, key] = ["pem", "key"].map(|it| path(&format!("{stem}.{it}")));
        let dialler = ForeignTls::load(&path("ca.pem"), Some((&chain, &key))).unwrap();

        let transfer = Channel { kind: Kind::Transfer, shard: ShardId(0), node: NodeId(0) };
        let transfer = Hello { node: Some(name.into()), ..node.hello(transfer) };
        [Hello::for_news(&config, name, "a"), transfer].map(|hello| {
            let port = TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = TcpStream::connect(port.local_addr().unwrap()).unwrap();
            let mut near = Stream::new(socket, dialler.dial("a.c.waybill").ok()).unwrap();
            let session = node.tls.as_ref().unwrap().accept().ok();
            let mut far = Stream::new(port.accept().unwrap().0, session).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| near.write_frame(&hello.encode_to_vec()).unwrap());
                let frame = far.read_greeting().unwrap();
                node.admit(&frame, far.tls()).map(drop).map_err(|it| it.why)
            })
        })
    }

    #[test]
    fn a_banned_node_gets_no_news_in_another_nodes_name() {
        let mut config = Config::parse(FILE).unwrap();
        config.security = cluster::Security { banned: vec!["b".into()], ..Default::default() };
        let is_admitted = |from, node: Option<&str>| {
            let hello = Hello { node: node.map(Into::into), ..Hello::for_news(&config, from, "a") };
            admit(&config, "a", &hello, None).is_ok()
        };
        assert!(is_admitted("c", None) && !is_admitted("b", None) && !is_admitted("b", Some("c")));
    }

    #[test]
    fn a_users_certificate_opens_no_link_under_any_name() {
        assert_eq!(verdicts("a", "a"), [Ok(()), Ok(())]);
        for name in ["worker.user", "Worker.USER", "worker", "a"] {
            for verdict in verdicts("worker.user", name) {
                assert!(verdict.is_err_and(|why| why.contains("certificate")), "{name}");
            }
        }
    }
}

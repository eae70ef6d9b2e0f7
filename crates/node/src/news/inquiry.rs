//! Gets the news for a subcommand that acts as a node. Data is written and deleted by what it hears, so it asks on peer
//! links with that node's certificate, and never at the HTTP port.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use cluster::{Config, Contact, News};
use host::news::Spreader;
use rand::seq::SliceRandom;

use super::locate::are_enough;
use super::message::{Answer, Ask};
use super::own_file::unapplied_edition;
use super::{OwnFile, link};
use crate::http::SURVEY_TIMEOUT;
use crate::net::tls::PeerTls;

/// What the node of this name has saved, with any later holders.
pub fn locate_for(path: &Path, name: &str) -> Result<Config> {
    Ok(inquire(path, name)?.0)
}

/// The same, and all the news that the node and the machines which answer have between them.
pub fn inquire(path: &Path, name: &str) -> Result<(Config, News)> {
    let own = OwnFile::read(path)?;
    let saved = own.read_news(name)?;
    let mut config = own.in_force(Some(name), &saved)?.1;
    let mut spreader = Spreader::new(name.into(), saved, 0);
    // A folder can be filled before its host has a certificate.
    if let Ok(tls) = PeerTls::load(&config, name) {
        ask_peers(&own, &config, tls, name, &mut spreader)?;
    }
    config.seat(&spreader.news().holders);
    Ok((config, News::clone(spreader.news())))
}

/// Gives the file at `path`, on which the nodes run, to the spares that have joined and so cannot read it. It speaks as
/// the node of this `name`, and tells every machine that answers, so a spare that is down gets the file later.
pub fn pass_on_own_file(path: &Path, name: &str) -> Result<()> {
    let (own, news) = (OwnFile::read(path)?, inquire(path, name)?.1);
    let (text, config) = own.in_force(Some(name), &news)?;
    let file = unapplied_edition(text, &config, &news).filter(|_| !news.joined.is_empty());
    let Some((file, (me, _))) = file.zip(config.listed(name)) else { return Ok(()) };
    let tls = PeerTls::load(&config, name)?;
    let tell = |to: &Contact| {
        let mut link = link::dial(&config, tls.as_ref(), &me, to)?;
        link::ask(&mut link, Ask::Publish(file.clone()))?.unless_refusal()
    };
    let is_told = |to: &&Contact| config.check_not_banned(&to.name).is_ok() && tell(to).is_ok();
    let told = config.contacts().iter().filter(is_told).count();
    ensure!(told > 0, "no node takes the cluster file for the spares that have joined");
    Ok(())
}

/// Asks more and more machines while too few have answered. It tells them nothing.
fn ask_peers(
    own: &OwnFile,
    config: &Config,
    tls: Option<PeerTls>,
    name: &str,
    spreader: &mut Spreader,
) -> Result<()> {
    let Some((me, _)) = config.listed(name) else { return Ok(()) };
    let mut unasked = [config.contacts(), own.leads(config)].concat();
    unasked.retain(|it| config.check_not_banned(&it.name).is_ok());
    unasked.shuffle(&mut rand::rng());
    let (dialler, (sender, answers)) = (Arc::new((config.clone(), tls, me)), mpsc::channel());
    let (began, mut awaited, mut heard) = (Instant::now(), 0, Vec::new());
    while awaited + unasked.len() > 0 && began.elapsed() < SURVEY_TIMEOUT {
        for to in unasked.split_off(unasked.len().saturating_sub(1 + awaited.min(16))) {
            let (dialler, sender, note) = (dialler.clone(), sender.clone(), spreader.first_note());
            thread::Builder::new().name("news-call".into()).spawn(move || {
                let (config, tls, me) = &*dialler;
                let answer = link::dial(config, tls.as_ref(), me, &to)
                    .and_then(|mut it| link::ask(&mut it, Ask::Note(note)));
                _ = sender.send((to, answer));
            })?;
            awaited += 1;
        }
        let Ok((machine, answer)) = answers.recv_timeout(SURVEY_TIMEOUT / 10) else { continue };
        awaited -= 1;
        if let Ok(Answer::Note(note)) = answer {
            spreader.handle_note(began.elapsed(), note);
            heard.push(machine);
            if are_enough(own, spreader.news(), &heard) {
                break;
            }
        }
    }
    Ok(())
}

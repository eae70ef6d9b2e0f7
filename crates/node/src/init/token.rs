//! The token with which a new machine joins as a spare: who it is, its key, and whom to ask for the rest.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use cluster::{Address, Config, Contact, Joined, News};
use host::news::Spreader;
use prost::Message;
use rand::seq::SliceRandom;
use toml_edit::{DocumentMut, value};

use super::HTTP_PASSWORD_FILE;
use crate::certificates::{self, write_file};
use crate::net::tls::PeerTls;
use crate::news::addresses::{Addresses, Source};
use crate::news::message::{Answer, Ask};
use crate::news::{OwnFile, link, locate_from};
use crate::transfer::message::{read, write};

const PREFIX: &str = "waybill-";
/// So many machines of each region are named in a token. One that answers is enough.
const PEERS_PER_REGION: usize = 3;
const CERTIFICATES: &str = "certs";

/// Where a new spare will run.
pub struct Invitation {
    pub name: Option<String>,
    pub region: String,
    pub host: String,
    /// The client port. The next three are for peers, HTTP and cluster clients.
    pub port: u16,
}

#[derive(Message)]
#[prost(skip_debug)]
pub struct Token {
    #[prost(string, tag = "1")]
    cluster: String,
    #[prost(message, required, tag = "2")]
    spare: Joined,
    /// By name, the peer addresses to dial from its region.
    #[prost(btree_map = "string, message", tag = "3")]
    peers: BTreeMap<String, Address>,
    #[prost(message, optional, tag = "4")]
    tls: Option<Pems>,
    #[prost(string, optional, tag = "5")]
    http_password: Option<String>,
}

#[derive(Message)]
#[prost(skip_debug)]
struct Pems {
    #[prost(string, tag = "1")]
    authority: String,
    #[prost(string, tag = "2")]
    certificate: String,
    #[prost(string, tag = "3")]
    key: String,
}

impl Invitation {
    /// It notes the address beside the cluster file, or tells `warn` why it cannot. The cluster need not run.
    pub fn issue(self, path: &Path, warn: impl FnOnce(anyhow::Error)) -> Result<Token> {
        let own = OwnFile::read(path)?;
        let config = locate_from(&own, None, &[])?;
        let node = self.contact(&config)?;
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        // What goes into a certificate is this file's word alone.
        let tls = own.config.security.certificates.as_ref().map(|folder| {
            let (certificate, key) =
                certificates::make_for(&own.config, &node, certificates::USUAL_DAYS)?;
            anyhow::Ok(Pems { authority: read(&folder.join("ca.pem"))?, certificate, key })
        });
        let (mut others, mut peers) = (config.contacts(), BTreeMap::new());
        others.shuffle(&mut rand::rng());
        others.sort_by_key(|it| config.seat_of(&it.name, None).is_none());
        for region in config.regions() {
            let some = others.iter().filter(|it| it.region == region).take(PEERS_PER_REGION);
            let address = |it| config.dial_contact(&node.region, it).clone();
            peers.extend(some.map(|it| (it.name.clone(), address(it))));
        }
        let tls = tls.transpose()?;
        own.addresses.note(&own.config, Source::Invited, vec![node.clone()]).unwrap_or_else(warn);
        let invited = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        Ok(Token {
            http_password: config.security.http_password_file.as_deref().map(read).transpose()?,
            cluster: config.cluster,
            spare: Joined { invited, node },
            tls,
            peers,
        })
    }

    fn contact(self, config: &Config) -> Result<Contact> {
        let Invitation { name, region, host, port } = self;
        let regions = config.regions();
        ensure!(
            regions.contains(&&*region),
            "no seat is in region \"{region}\"; use one of {}",
            regions.join(", ")
        );
        // Two tokens may be made before either is used, so the next free number would not do.
        let number = rand::random_range(100_000..1_000_000);
        let name = name.unwrap_or(format!("{region}-spare-{number}"));
        config.check_new_name(&name).map_err(anyhow::Error::msg)?;
        // The marker's port is 10,000 above that for cluster clients.
        ensure!((1..=u16::MAX - 10_003).contains(&port), "use a --port from 1 to 55532");
        let host = host.trim_matches(['[', ']']);
        let host = if host.contains(':') { format!("[{host}]") } else { host.into() };
        let at =
            |step| Address::try_from(format!("{host}:{}", port + step)).map_err(anyhow::Error::msg);
        let (client, peer, http, cluster) = (at(0)?, at(1)?, Some(at(2)?), Some(at(3)?));
        ensure!(
            peer.literal().is_none_or(|it| !it.ip().is_unspecified()),
            "no node can dial {host}; give the machine's own address"
        );
        let neighbours = config.node_ids().map(|seat| config.holder(seat).node);
        if let Some(other) =
            neighbours.into_iter().find(|it| it.region == region && it.peer == peer)
        {
            bail!("{} has the address {peer}; use another --port", other.name);
        }
        Ok(Contact { name, region, client, cluster, cluster_announce: None, peer, http })
    }
}

impl Token {
    pub fn name(&self) -> &str {
        &self.spare.node.name
    }

    /// One word, which holds a private key.
    pub fn reveal(&self) -> String {
        let mut frame = Vec::new();
        write(&mut frame, self).expect("memory takes it");
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(frame))
    }

    pub fn parse(word: &str) -> Result<Token> {
        // A terminal or a mail may have broken it into lines.
        let word = String::from_iter(word.split_whitespace());
        let parse = || {
            let frame = BASE64_URL_SAFE_NO_PAD.decode(word.strip_prefix(PREFIX)?).ok()?;
            read::<Token>(&mut &frame[..]).ok().filter(|it| it.spare.node.is_sound())
        };
        parse().context("that is no whole token; copy all that `waybill invite` prints")
    }

    /// Fills `folder` with all that the spare needs, and returns the path of its cluster file. If this token has done
    /// that before, it changes nothing.
    pub fn redeem(&self, folder: &Path) -> Result<PathBuf> {
        let path = folder.join("cluster.toml");
        if path.exists() {
            ensure!(
                OwnFile::read(&path)?.joined.as_ref() == Some(&self.spare),
                "{} is another node's folder; give this one an empty one",
                folder.display()
            );
            return Ok(path);
        }
        let (text, news) = self.fetch(self.write_secrets(folder)?)?;
        let (mut file, own) = (text.parse::<DocumentMut>()?, Config::parse(&text)?);
        let mut running = own.clone();
        running.take_in(&news);
        Addresses::beside(&path, &own).note(&own, Source::Heard, running.expected_contacts())?;
        if self.tls.is_some() {
            file["security"]["certificates"] = value(CERTIFICATES);
        }
        if self.http_password.is_some() {
            file["security"]["http_password_file"] = value(HTTP_PASSWORD_FILE);
        } else if let Some(security) =
            file.as_table_mut().get_mut("security").and_then(|it| it.as_table_like_mut())
        {
            security.remove("http_password_file");
        }
        OwnFile::save_joined(&path, &self.spare)?;
        let draft = path.with_added_extension("draft");
        write_file(&draft, &file.to_string(), 0o600)?;
        fs::File::open(folder.join(CERTIFICATES))?.sync_all()?;
        fs::rename(draft, &path)?;
        fs::File::open(folder)?.sync_all()?;
        Ok(path)
    }

    /// Returns as much of a cluster file as it takes to dial with them.
    fn write_secrets(&self, folder: &Path) -> Result<Config> {
        let (certificates, mut config) = (folder.join(CERTIFICATES), Config::default());
        store::RealDisk::new(&certificates)
            .with_context(|| format!("cannot make {}", certificates.display()))?;
        if let Some(password) = &self.http_password {
            write_file(&folder.join(HTTP_PASSWORD_FILE), password, 0o600)?;
        }
        if let Some(Pems { authority, certificate, key }) = &self.tls {
            let ca = certificates.join("ca.pem");
            let is_another = fs::read_to_string(&ca).is_ok_and(|it| it != *authority);
            ensure!(!is_another, "{} is another authority; use an empty folder", ca.display());
            write_file(&ca, authority, 0o644)?;
            write_file(&certificates.join(format!("{}.pem", self.name())), certificate, 0o644)?;
            write_file(&certificates.join(format!("{}.key", self.name())), key, 0o600)?;
            config.security.certificates = Some(certificates);
        }
        config.cluster = self.cluster.clone();
        Ok(config)
    }

    /// The file in force, and the news, which has the machines that are in no file.
    fn fetch(&self, config: Config) -> Result<(String, News)> {
        let (tls, (sender, outcomes)) = (PeerTls::load(&config, self.name())?, mpsc::channel());
        for (name, peer) in self.peers.clone() {
            let (config, tls, sender) = (config.clone(), tls.clone(), sender.clone());
            let (from, to) =
                (self.spare.node.clone(), Contact { name, peer, ..Contact::default() });
            std::thread::spawn(move || {
                let file = link::dial(&config, tls.as_ref(), &from, &to).and_then(|mut link| {
                    let file = link::ask(&mut link, Ask::File(()))?.into_file()?;
                    let mut spreader = Spreader::new(from.name.clone(), News::default(), 0);
                    match link::ask(&mut link, Ask::Note(spreader.first_note()))?
                        .unless_refusal()?
                    {
                        Answer::Note(note) => _ = spreader.handle_note(Duration::ZERO, note),
                        other => bail!("it answered {other:?}"),
                    }
                    Ok((file.text, News::clone(spreader.news())))
                });
                _ = sender.send(file.map_err(|why| format!("{} at {}: {why:#}", to.name, to.peer)));
            });
        }
        drop(sender);
        let mut problems = Vec::new();
        let file = outcomes.iter().find_map(|it| it.map_err(|why| problems.push(why)).ok());
        file.with_context(|| format!("no node lets it join\n  {}", problems.join("\n  ")))
    }
}

/// The cluster file and the name of the spare that has joined in `folder`.
pub fn joined_in(folder: &Path) -> Result<(PathBuf, String)> {
    let path = folder.join("cluster.toml");
    let joined = path.exists().then(|| OwnFile::read(&path)).transpose()?.and_then(|it| it.joined);
    let why = || format!("no spare has joined in {}; give --token", folder.display());
    Ok((path, joined.with_context(why)?.node.name))
}

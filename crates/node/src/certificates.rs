//! A cluster's own certificate authority, for those who do not bring theirs.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use cluster::{Config, Contact, NodeId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};

const AUTHORITY_DAYS: u16 = 20 * 365;
/// How long a node's or a user's certificate lasts, unless the operator says otherwise.
pub const USUAL_DAYS: u16 = 5 * 365;
/// A node whose clock is behind must still accept a fresh certificate.
const BACKDATED_DAYS: i64 = 7;

/// Writes `ca.pem` and `ca.key` into the cluster's certificate folder, and a pair for each node.
pub fn create(config: &Config) -> Result<()> {
    let folder = folder(config)?;
    anyhow::ensure!(
        !folder.join("ca.pem").exists(),
        "{} already holds an authority, and a new one would shut out every running node",
        folder.display()
    );
    fs::create_dir_all(folder)?;
    let mut params = params(&format!("Waybill cluster {}", config.cluster), [], AUTHORITY_DAYS)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = new_key()?;
    write_pair(folder, "ca", (params.self_signed(&key)?.pem(), key.serialize_pem()))?;
    config.contacts().iter().try_for_each(|node| issue_to(config, node, USUAL_DAYS))
}

/// Writes a new pair for the holder of a seat.
pub fn issue(config: &Config, seat: NodeId, days: u16) -> Result<()> {
    issue_to(config, &config.holder(seat).node, days)
}

/// Writes a new pair for one node, valid for its hosts and for the cluster's `client_names`.
pub fn issue_to(config: &Config, node: &Contact, days: u16) -> Result<()> {
    write_pair(folder(config)?, &node.name, make_for(config, node, days)?)
}

/// Returns such a certificate and its key, and writes nothing.
pub(crate) fn make_for(config: &Config, node: &Contact, days: u16) -> Result<(String, String)> {
    let identity = config.certified_name_of(&node.name);
    anyhow::ensure!(node.name != "ca", "a node named ca would overwrite the authority; rename it");
    let mut all = [vec![identity.clone()], hosts_of(node)].concat();
    all.extend_from_slice(&config.security.client_names);
    let uses = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    sign(folder(config)?, params(&identity, all, days)?, uses)
}

fn hosts_of(node: &Contact) -> Vec<String> {
    let mut all = vec![node.client.host().into(), node.peer.host().into()];
    all.extend(node.cluster_announce.iter().chain(&node.cluster).map(|it| it.host().into()));
    all.extend(node.marker().map(|it| it.host().into()));
    all.dedup();
    all
}

/// Fails unless the machine shows a certificate for each of its hosts. Those of a spare that has joined are known only
/// from the HTTP port, which has no TLS.
pub fn check_hosts(config: &Config, node: &Contact) -> Result<()> {
    let tls = crate::net::tls::ForeignTls::load(&folder(config)?.join("ca.pem"), None)?;
    hosts_of(node).iter().try_for_each(|host| {
        let stream = crate::net::Stream::connect(&node.peer, Some(tls.dial(host)?));
        // A flush completes the handshake.
        stream.and_then(|mut it| std::io::Write::flush(&mut it)).with_context(|| {
            format!("{} shows no valid certificate for {host}. Start it, or give it a new one with `waybill invite`", node.name)
        })
    })
}

/// Writes `USER.user.pem` and `USER.user.key`, with which a client logs in as that user.
pub fn issue_for_user(config: &Config, name: &str, days: u16) -> Result<()> {
    anyhow::ensure!(
        config.users.iter().any(|user| user.name == name && user.certificate_login),
        "the cluster file has no [[user]] named \"{name}\" with certificate_login = true"
    );
    let params = params(name, [name.to_owned() + &config.certified_user_suffix()], days)?;
    let uses = vec![ExtendedKeyUsagePurpose::ClientAuth];
    write_pair(folder(config)?, &format!("{name}.user"), sign(folder(config)?, params, uses)?)
}

fn sign(
    folder: &Path,
    mut params: CertificateParams,
    uses: Vec<ExtendedKeyUsagePurpose>,
) -> Result<(String, String)> {
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = uses;
    let key = new_key()?;
    Ok((params.signed_by(&key, &issuer(folder)?)?.pem(), key.serialize_pem()))
}

/// Loads the authority that `ca.key` belongs to. During a change of authority, `ca.pem` holds two
/// certificates.
fn issuer(folder: &Path) -> Result<Issuer<'static, KeyPair>> {
    let read = |file: &str| {
        let path = folder.join(file);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let key = KeyPair::from_pem(&read("ca.key")?).context("ca.key holds no private key")?;
    let public = key.der_bytes();
    for authority in CertificateDer::pem_slice_iter(read("ca.pem")?.as_bytes()) {
        let authority = authority.context("ca.pem is damaged")?;
        if authority.windows(public.len()).any(|bytes| bytes == public) {
            return Ok(Issuer::from_ca_cert_der(&authority, key)?);
        }
    }
    anyhow::bail!("in {}, ca.key belongs to no certificate in ca.pem", folder.display())
}

/// Makes a P-256 key. The library's default curve, P-384, makes each handshake cost several times
/// as much.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn folder(config: &Config) -> Result<&Path> {
    let folder = config.security.certificates.as_deref();
    folder.context("the cluster file names no folder; set `certificates` under [security]")
}

fn params(subject: &str, names: impl Into<Vec<String>>, days: u16) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = OffsetDateTime::now_utc() - Duration::days(BACKDATED_DAYS);
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days.into());
    Ok(params)
}

fn write_pair(folder: &Path, stem: &str, (certificate, key): (String, String)) -> Result<()> {
    write_file(&folder.join(format!("{stem}.key")), &key, 0o600)?;
    write_file(&folder.join(format!("{stem}.pem")), &certificate, 0o644)
}

pub(crate) fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot write {}", path.display()))
}

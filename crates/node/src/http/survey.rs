//! Asks nodes for their reports, all at once.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use cluster::{Address, Config, Contact, NodeId};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::Request;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use monitor::report::Activity;
use monitor::{Answer, Report};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::HttpPassword;

/// How long to wait for a report. It allows for two round trips around the world, and for the
/// second after which a node reports itself stalled.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const REPORT_BYTES_MAX: usize = 4 << 20;

/// Blocks until each of `nodes` has answered or `timeout` has passed. The result is by node.
pub fn survey(config: &Config, nodes: &[NodeId], timeout: Duration) -> Result<Vec<Answer>> {
    block_on(ask_all(config, HttpPassword::load(config)?.as_ref(), nodes, timeout))
}

/// Asks every node, whether or not it has a seat.
pub fn survey_machines(config: &Config, timeout: Duration) -> Result<Vec<(Contact, Answer)>> {
    survey_contacts(config, config.expected_contacts(), timeout)
}

/// Asks the nodes of these names. Each says for itself whether it has a seat.
pub fn survey_named(
    config: &Config,
    names: &[String],
    timeout: Duration,
) -> Result<Vec<(Contact, Answer)>> {
    let named = config.contacts().into_iter().filter(|it| names.contains(&it.name));
    survey_contacts(config, named.collect(), timeout)
}

fn survey_contacts(
    config: &Config,
    nodes: Vec<Contact>,
    timeout: Duration,
) -> Result<Vec<(Contact, Answer)>> {
    let password = HttpPassword::load(config)?;
    let answers = block_on(ask_each("/report", config, password.as_ref(), &nodes, timeout))?;
    Ok(nodes.into_iter().zip(answers).collect())
}

/// Asks the nodes for reports that have the size of every slot.
pub fn survey_slots(config: &Config, nodes: &[NodeId]) -> Result<Vec<Answer>> {
    let password = HttpPassword::load(config)?;
    block_on(ask_all_for("/report/slots", config, password.as_ref(), nodes, 2 * SURVEY_TIMEOUT))
}

/// The first page at `path` that `read` accepts, with its address. It asks more and more of them while none has answered.
pub(crate) fn ask_any<T>(
    config: &Config,
    addresses: Vec<Address>,
    path: &'static str,
    mut read: impl FnMut(&Address, Bytes) -> Option<T>,
) -> Result<Option<(Address, T)>> {
    // Some subcommands can do without the HTTP port, and so without its password.
    let login = HttpPassword::load(config).ok().flatten().map(|it| it.header());
    block_on(async {
        let (mut requests, mut addresses) = (JoinSet::new(), addresses.into_iter());
        let deadline = tokio::time::Instant::now() + SURVEY_TIMEOUT / 2;
        while tokio::time::Instant::now() < deadline {
            for address in addresses.by_ref().take(1 + requests.len()) {
                let page = get(address.clone(), path, login.clone());
                requests.spawn(async { (address, page.await) });
            }
            match tokio::time::timeout(SURVEY_TIMEOUT / 20, requests.join_next()).await {
                Ok(None) => break,
                Ok(Some(Ok((address, Ok(page))))) => {
                    if let Some(found) = read(&address, page) {
                        return Some((address, found));
                    }
                }
                _ => {}
            }
        }
        None
    })
}

fn block_on<T>(asking: impl Future<Output = T>) -> Result<T> {
    let runtime = super::runtime()?;
    let answers = runtime.block_on(asking);
    // A name look-up may still hang.
    runtime.shutdown_background();
    Ok(answers)
}

pub(super) async fn ask_all(
    config: &Config,
    password: Option<&HttpPassword>,
    nodes: &[NodeId],
    timeout: Duration,
) -> Vec<Answer> {
    ask_all_for("/report", config, password, nodes, timeout).await
}

async fn ask_all_for(
    path: &'static str,
    config: &Config,
    password: Option<&HttpPassword>,
    nodes: &[NodeId],
    timeout: Duration,
) -> Vec<Answer> {
    let mut answers = vec![Err("not asked".to_owned()); config.nodes.len()];
    let seats = Vec::from_iter(config.node_ids().filter(|it| nodes.contains(it)));
    let holders = Vec::from_iter(seats.iter().map(|&seat| config.holder(seat).node));
    for (seat, answer) in
        seats.into_iter().zip(ask_each(path, config, password, &holders, timeout).await)
    {
        answers[seat] = answer.and_then(|report| match report.activity {
            Activity::Spare => Err("runs as a spare for the moment".into()),
            _ if report.seat.is_some_and(|it| it.id != seat) && !config.holder(seat).is_settled => {
                Err("has taken another seat".into())
            }
            _ => Ok(report),
        });
    }
    answers
}

async fn ask_each(
    path: &'static str,
    config: &Config,
    password: Option<&HttpPassword>,
    nodes: &[Contact],
    timeout: Duration,
) -> Vec<Answer> {
    let mut answers = vec![Err("no `http` address in the cluster file".to_owned()); nodes.len()];
    let mut requests = JoinSet::new();
    for (index, node) in nodes.iter().enumerate() {
        let Some(address) = node.http.clone() else { continue };
        let login = password.map(HttpPassword::header);
        requests.spawn(async move {
            (index, tokio::time::timeout(timeout, ask(address, path, login)).await)
        });
    }
    for (index, outcome) in requests.join_all().await {
        answers[index] = match outcome {
            Err(_) => Err(format!("silent for {timeout:?}")),
            Ok(Err(error)) => Err(describe(&error)),
            Ok(Ok(report)) if report.cluster != config.cluster => {
                Err("a node of another cluster has the address".into())
            }
            Ok(Ok(report)) if report.node != nodes[index].name => {
                Err("another node has the address".into())
            }
            Ok(Ok(report)) => Ok(report),
        };
    }
    answers
}

async fn ask(address: Address, path: &str, login: Option<String>) -> Result<Report> {
    let body = get(address, path, login).await?;
    serde_json::from_slice(&body).context("answered, but not with a report")
}

async fn get(address: Address, path: &str, login: Option<String>) -> Result<Bytes> {
    let stream = TcpStream::connect(address.as_str()).await?;
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    let mut request = Request::get(path).header("host", address.as_str());
    if let Some(login) = login {
        request = request.header("authorization", login);
    }
    let request = request.body(Empty::<Bytes>::new())?;
    let exchange = async move {
        let response = sender.send_request(request).await?;
        ensure!(response.status().is_success(), "answered {}", response.status());
        let body = Limited::new(response.into_body(), REPORT_BYTES_MAX).collect().await;
        Ok(body.map_err(|error| anyhow!(error))?.to_bytes())
    };
    // The connection's own error reaches the exchange too.
    tokio::join!(exchange, connection).0
}

/// Describes an error without its address or number, so that nodes with the same problem can be
/// listed on one line.
fn describe(error: &anyhow::Error) -> String {
    match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(ErrorKind::ConnectionRefused) => "connection refused".into(),
        _ => error.to_string(),
    }
}

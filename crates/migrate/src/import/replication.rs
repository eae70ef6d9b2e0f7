//! A Redis replica does not know that it is behind, so a mirror asks its master.

use std::thread;
use std::time::{Duration, Instant};

use super::connection::{Connection, Failure, Result};
use super::inventory::Info;
use super::source::{Source, address_of};

const PATIENCE: Duration = Duration::from_secs(5);
const POLL_GAP: Duration = Duration::from_millis(50);

/// If the source is a replica, waits until it has every write that its master has now.
pub fn await_master(source: &Source) -> Result<()> {
    let mut replica = source.connect(&source.address, 0)?;
    let own = info(&mut replica)?;
    // The inventory refuses a replica whose link is down.
    if own.field("master_link_status") != Some("up") {
        return Ok(());
    }
    catch_up(source, &mut replica, &own).map_err(|why| {
        Failure::Lasting(format!(
            "Redis at {} is a replica, and may lack its master's last writes: {why}; mirror from \
             the master",
            source.address
        ))
    })
}

fn catch_up(source: &Source, replica: &mut Connection, own: &Info) -> Result<()> {
    let [host, port] = ["master_host", "master_port"].map(|it| own.field(it).unwrap_or_default());
    let address = address_of(host, port)?;
    let master = info(&mut source.connect(&address, 0)?)?;
    let offset = |it: &Info| {
        let is_same_history = it.field("master_replid") == own.field("master_replid");
        it.field("master_repl_offset").filter(|_| is_same_history)?.parse::<u64>().ok()
    };
    let Some(goal) = offset(&master).filter(|_| master.field("role") == Some("master")) else {
        return Err(Failure::Lasting(format!("{address} does not answer as its master")));
    };
    let deadline = Instant::now() + PATIENCE;
    while offset(&info(replica)?) < Some(goal) {
        if Instant::now() > deadline {
            return Err(Failure::Lasting(format!("it stays behind {address}")));
        }
        thread::sleep(POLL_GAP);
    }
    Ok(())
}

fn info(server: &mut Connection) -> Result<Info> {
    server.info("replication").map(Info)
}

//! Names the keys and queues of an overview. Reports need no password, so they leave those names out, and each
//! node tells its own only to an admin.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Config, NodeId};
use monitor::load::Hot;
use monitor::queues::Queue;
use monitor::{Answer, Overview, Report};
use node::redis_client::{self, Credentials};
use resp::Reply;

/// A node's gateway learns of a new queue within this time of the report that first has it.
const NAMING_TAKES: Duration = Duration::from_millis(150);

struct Asker<'a> {
    config: &'a Config,
    credentials: &'a Credentials,
    /// Absent for a node that is out of reach, or has refused.
    clients: BTreeMap<NodeId, Option<client::Client>>,
}

/// Leaves a name as it is if it cannot be had. `answers` is by node.
pub fn fill_in(
    overview: &mut Overview,
    answers: &[Answer],
    config: &Config,
    credentials: &Credentials,
) {
    let mut asker = Asker { config, credentials, clients: BTreeMap::new() };
    let load = &mut overview.load;
    for (keys, option) in [(&mut load.keys, None), (&mut load.costly, Some("WORK"))] {
        for key in keys.iter_mut().filter(|key| key.name.is_none()) {
            key.name = asker.name_of_key(key, option);
        }
    }
    for queue in overview.queues.iter_mut().filter(|_| !config.security.show_hot_keys_over_http) {
        let has_it = |report: &Report| {
            let mut queues = report.replica(queue.shard).into_iter().flat_map(|it| &it.queues);
            queues.any(|it| (&it.name, it.database) == (&queue.name, queue.database))
        };
        let node = config.node_ids().find(|&node| answers[node].as_ref().is_ok_and(has_it));
        if let Some(name) = node.and_then(|node| asker.name_of_queue(queue, node)) {
            queue.name = name;
        }
    }
}

impl Asker<'_> {
    fn name_of_key(&mut self, key: &Hot, option: Option<&str>) -> Option<String> {
        self.rows(key.busiest_node, option)?.iter().find_map(|fields| {
            let [Reply::Bulk(name), _, Reply::Integer(slot), ..] = &fields[..] else { return None };
            let is_it = *slot == i64::from(key.slot) && Hot::mark_of(name) == key.mark;
            is_it.then(|| name.escape_ascii().to_string())
        })
    }

    fn name_of_queue(&mut self, queue: &Queue, node: NodeId) -> Option<String> {
        let name_in = |fields: &Vec<Reply>| {
            let [Reply::Bulk(name), Reply::Integer(database), Reply::Bulk(alias)] = &fields[..]
            else {
                return None;
            };
            let is_it = *database == i64::from(queue.database) && *alias == queue.name;
            is_it.then(|| String::from_utf8_lossy(name).into_owned())
        };
        self.rows(node, Some("QUEUES"))?.iter().find_map(name_in).or_else(|| {
            std::thread::sleep(NAMING_TAKES);
            self.rows(node, Some("QUEUES"))?.iter().find_map(name_in)
        })
    }

    /// The rows of the node's `WB.HOTKEYS`.
    fn rows(&mut self, node: NodeId, option: Option<&str>) -> Option<Vec<Vec<Reply>>> {
        let connect = || redis_client::connect(self.config, node, self.credentials).ok();
        let client = self.clients.entry(node).or_insert_with(connect);
        let words = Vec::from_iter(["WB.HOTKEYS"].into_iter().chain(option));
        let Ok(Reply::Array(rows)) = client.as_mut()?.call_ok(&words) else {
            *client = None;
            return None;
        };
        let fields = |row| if let Reply::Array(fields) = row { Some(fields) } else { None };
        Some(rows.into_iter().filter_map(fields).collect())
    }
}

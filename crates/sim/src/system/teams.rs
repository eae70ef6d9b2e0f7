//! Users with a share of work, and databases with a memory cap.

use cluster::{Database, DatabaseCaps, Role, User, WorkShare};
use wire::Response;

use super::history::ConnectionId;
use super::{Feature, Plan, World};
use crate::dice::Dice;

/// An admin, who logs in by a certificate.
pub fn user(name: &str, percent: Option<f64>) -> User {
    let work_share = percent.map(|it| WorkShare::of_percent(it).expect("it is a share"));
    User { certificate_login: true, work_share, ..User::new(name, Role::Admin) }
}

/// Gives the seeded clients a share. In a storm they run into it, or into a cap on their databases.
pub(super) fn add_to(plan: &mut Plan, is_stormy: bool, dice: &mut Dice) {
    let percent = if is_stormy { dice.pick(&[0.02, 0.1, 1.0]) } else { 100.0 };
    // A calm run may have no error, and a long request can use up a gateway's part of any share.
    let has_share = is_stormy || !plan.features.contains(Feature::LongRequests);
    plan.users = vec![user("team", has_share.then_some(percent))];
    if is_stormy && dice.chance(0.5) {
        let cap = dice.pick(&[2 << 10, 16 << 10]);
        plan.database_caps = [Database::ZERO, plan.database].map(|it| (it, cap)).into();
    }
}

/// In a cluster without users, replicas tell no work, like those of an earlier release. Nothing there acts on it.
pub(super) fn as_sent(mut response: Response, plan: &Plan) -> Response {
    match &mut response {
        _ if !plan.users.is_empty() => {}
        Response::Outcomes(outcomes) => outcomes.work.clear(),
        Response::Answer(answer) | Response::Resume(answer) => answer.work = 0,
        _ => {}
    }
    response
}

impl Plan {
    /// Whether the seeded clients can use up their share.
    pub fn has_tight_share(&self) -> bool {
        self.users.first().and_then(|it| it.work_share).is_some_and(|it| it.ratio() < 1.0)
    }
}

impl World {
    /// Opens a raw connection that logs in as this user, and not as the plan's first.
    pub fn connect_as(&mut self, node: usize, user: &str) -> ConnectionId {
        let connection = self.connect_raw(node);
        self.net.logins.insert(connection, user.into());
        connection
    }

    /// Changes the cluster file, and has every running node reload it.
    pub fn set_caps(&mut self, users: Vec<User>, caps: DatabaseCaps) {
        (self.net.plan.users, self.net.plan.database_caps) = (users, caps);
        (0..self.plan().nodes()).for_each(|node| _ = self.reload(node));
    }

    /// What the running nodes have counted for this user.
    pub fn accounts(&self, user: &str) -> impl Iterator<Item = &gateway::Account> {
        let processes = self.nodes.iter().filter_map(|node| node.process.as_ref());
        processes
            .flat_map(|it| it.gateway_side.gateway().accounts())
            .filter(move |it| it.user == user)
    }

    /// What the node tells `waybill lost`.
    pub fn has_waiting_writes(&self, node: usize) -> bool {
        let process = self.nodes[node].process.as_ref();
        process.is_some_and(|it| it.gateway_side.gateway().has_waiting_writes())
    }

    /// The most memory that any replica has in this database.
    pub fn database_bytes(&self, database: Database) -> usize {
        let all = self.replicas().flat_map(|(_, replica)| replica.databases());
        all.filter(|it| it.database == database).map(|it| it.bytes).max().unwrap_or(0)
    }
}

//! A machine's part in `waybill restart`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use host::seats::Call;
use tracing::info;

use crate::news::message::{Answer, Ask};
use crate::news::{Desk, last_in_force};
use crate::sequel::{Leaver, Then, installed_program, output_of};
use crate::settings;

/// Lets an operator restart this process. They ask again and again, until the next process answers.
pub fn allow(desk: &Arc<Desk>, path: &Path, leaver: Leaver) {
    let restarts = Restarts { desk: desk.clone(), path: path.into(), leaver };
    desk.add_handler(move |ask| match ask {
        Ask::Restart(it) => Some(restarts.answer(&it.lives).unwrap_or_else(Answer::from)),
        _ => None,
    });
}

struct Restarts {
    desk: Arc<Desk>,
    path: PathBuf,
    leaver: Leaver,
}

impl Restarts {
    fn answer(&self, lives: &[u64]) -> Result<Answer> {
        if lives.contains(&self.desk.condition().life)
            && self.leaver.asked().is_none()
            && self.has_turn()
        {
            self.check_would_start().context("it would not start again")?;
            // A turn lapses unless it is asked for, and the check may have been slow.
            if self.has_turn() {
                info!(event = "restart", "restarting, as an operator asks");
                self.leaver.leave(Then::Restart);
            }
        }
        self.desk.ask(self.desk.name(), Ask::Condition(()))
    }

    /// A spare needs none.
    fn has_turn(&self) -> bool {
        let name = self.desk.name();
        match self.desk.ask(name, Ask::Seat(Call::turn().into())).and_then(Answer::into_seat) {
            Ok(reply) => reply.has_turn,
            Err(_) => self.desk.condition().is_serving,
        }
    }

    fn check_would_start(&self) -> Result<()> {
        let name = self.desk.name();
        settings::load(last_in_force(&self.path, name)?, name, None)?;
        let program = installed_program();
        let version = output_of(&program, "--version")
            .with_context(|| format!("cannot run {}", program.display()));
        ensure!(version?.starts_with("waybill "), "`{} --version` fails", program.display());
        Ok(())
    }
}

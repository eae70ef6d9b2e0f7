//! The program's own `--help`, which groups the subcommands by task.

use std::fmt::Write;

use clap::Command;
use clap::builder::StyledStr;

/// The last group also gets every subcommand that no group names.
const GROUPS: [(&str, &str); 8] = [
    ("Try it", "demo serve local"),
    ("Set up a cluster", "init form node invite join certify hash-password"),
    ("Run it", "status nodes config apply restart upgrade drain replace"),
    ("Resize it", "add-shards rebalance remove-shards"),
    ("Find a job", "unclaimed history lost"),
    (
        "Back up, restore and migrate",
        "backup backups restore-keys plan-restore restore undo-restore import export",
    ),
    ("Recover from a disaster", "excuse trust-disk take-over recover adopt"),
    ("Other", "bench measure check completions"),
];

pub fn grouped(program: Command) -> Command {
    let (header, literal) = (program.get_styles().get_header(), program.get_styles().get_literal());
    let mut left = Vec::from_iter(program.get_subcommands().filter(|it| !it.is_hide_set()));
    let width = left.iter().map(|it| it.get_name().len()).max().unwrap_or_default();
    let mut page = StyledStr::from("{about}\n\n{usage-heading} {usage}\n");
    for (index, (title, names)) in GROUPS.into_iter().enumerate() {
        let mut members = Vec::new();
        for name in names.split(' ') {
            members.extend(left.extract_if(.., |it| it.get_name() == name));
        }
        if index == GROUPS.len() - 1 {
            members.append(&mut left);
        }
        _ = writeln!(page, "\n{header}{title}:{header:#}");
        for member in members {
            let (name, about) =
                (member.get_name(), member.get_about().cloned().unwrap_or_default());
            _ = writeln!(page, "  {literal}{name:width$}{literal:#}  {about}");
        }
    }
    _ = write!(page, "\n{header}Options:{header:#}\n{{options}}");
    program.help_template(page)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn each_subcommand_is_listed_once_unless_it_is_hidden() {
        let program = crate::Cli::command().subcommand(Command::new("ungrouped").about("New"));
        let page = grouped(program.clone()).render_help().to_string();
        for command in program.get_subcommands() {
            let count = page.matches(&format!("\n  {} ", command.get_name())).count();
            assert_eq!(count, usize::from(!command.is_hide_set()), "{}", command.get_name());
        }
        assert!(page.contains("Resize it:\n  add-shards "), "{page}");
    }
}

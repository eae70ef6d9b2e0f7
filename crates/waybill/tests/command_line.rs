//! What every subcommand owes to a script that calls it.

use std::io;
use std::process::Command;

#[test]
fn a_closed_pipe_changes_neither_the_work_nor_the_exit_code() {
    let folder = tempfile::tempdir().unwrap();
    let exit_code = |words: &str| {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_waybill"));
        command.args(words.split(' ')).current_dir(&folder);
        command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().code()
    };
    assert_eq!(exit_code("init --dir . --data data --region a=127.0.0.1"), Some(0));
    assert_eq!(exit_code("form --config cluster.toml --name a-0"), Some(0));
    assert!(folder.path().join("data/a-0").exists());
    assert_eq!(exit_code("form --config cluster.toml --name nobody"), Some(1));
}

#[test]
fn bash_completes_subcommands_and_options() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(waybill sta); COMP_CWORD=1; _waybill waybill sta waybill; echo "${COMPREPLY[@]}"
        COMP_WORDS=(waybill status --can); COMP_CWORD=2; _waybill waybill --can status
        echo "${COMPREPLY[@]}""#;
    let output = Command::new("bash").args(["-c", script, env!("CARGO_BIN_EXE_waybill")]).output();
    assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap(), "status\n--can-stop\n");
}

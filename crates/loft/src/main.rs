//! The `loft` command. Each subcommand is one module, with its `Args` and its `run`.

mod access;
mod activity;
mod allocator;
mod backup;
mod bom;
mod branch;
mod certificates;
mod changes;
mod chaos;
mod check;
mod choosing;
mod chosen;
mod client;
mod cluster;
mod comments;
mod completions;
mod directory;
mod export;
mod freeze;
mod generate;
mod history;
mod import;
mod inbox;
mod init;
mod layout;
mod load;
mod logging;
mod machine;
mod new_folder;
mod plans;
mod problems;
mod progress;
mod release;
mod remote;
mod report;
mod serve;
mod sign_in;
mod spec;
mod status;
mod terminal;
mod token;
mod up;
mod user;
mod waiting;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

// Cargo unifies features across a build, so one that asked for the simulator's would otherwise reach this program.
const _: () = assert!(!loft_server::PLANTED, "the `planted` feature puts deliberate faults in the server");

const GETTING_STARTED: &str = "To try it:
  loft up --dir data --demo                          then open the URL that it prints
  loft status --cluster data/cluster.json
  loft client --cluster data/cluster.json --site a   then type {\"op\":\"digest\"}

LOFT_LOG=debug logs more.";

/// A replicated diagram editor with constraints.
#[derive(Parser)]
#[command(name = "loft", version, after_help = GETTING_STARTED, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How to write the log, which goes to standard error
    #[arg(
        long,
        global = true,
        env = "LOFT_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text",
        display_order = 900
    )]
    log_format: logging::Format,
}

#[derive(Subcommand)]
enum Command {
    Up(up::Args),
    Init(init::Args),
    Certificates(certificates::Args),
    NewFolder(new_folder::Args),
    Serve(serve::Args),
    Cluster(cluster::Args),
    Layout(layout::Args),
    Machine(machine::Args),
    Status(status::Args),
    User(user::Args),
    Token(token::Args),
    SignIn(sign_in::Args),
    Client(client::Args),
    Import(import::Args),
    Export(export::Args),
    Bom(bom::Args),
    Spools(bom::SpoolArgs),
    Spec(spec::Args),
    TurnOn(spec::TurnOn),
    Problems(problems::Args),
    Inbox(inbox::Args),
    Freeze(freeze::FreezeArgs),
    /// End a freeze, and wait for the verdict. For its owner or an administrator
    Thaw(freeze::Named),
    /// Bring back the shapes that a freeze has lost, with their ties
    Mend(freeze::Named),
    Freezes(freeze::ListArgs),
    Comment(comments::Args),
    Branch(branch::Args),
    Release(release::Args),
    History(history::Args),
    Activity(activity::Args),
    TakeBack(plans::TakeBack),
    Changes(changes::Args),
    Backup(backup::Args),
    Restore(backup::RestoreArgs),
    /// Write a seeded ship layout, or a workload script for one.
    Generate(generate::Args),
    Check(check::Args),
    Chaos(chaos::Args),
    /// Play a workload script against a cluster, and report latencies.
    Load(load::Args),
    /// Merge the parts of one `load` run into one report.
    Report(report::Args),
    Completions(completions::Args),
    /// Print this program's level. It also speaks the one before
    Protocol,
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Up(args) => up::run(args),
        Command::Init(args) => init::run(args),
        Command::Certificates(args) => certificates::run(args),
        Command::NewFolder(args) => new_folder::run(args),
        Command::Spools(args) => bom::spools(args),
        Command::Spec(args) => spec::run(args),
        Command::TurnOn(args) => spec::turn_on(args),
        Command::Serve(args) => serve::run(args),
        Command::User(args) => user::run(args),
        Command::Token(args) => token::run(args),
        Command::SignIn(args) => sign_in::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Layout(args) => layout::run(args),
        Command::Machine(args) => machine::run(args),
        Command::Status(args) => status::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Check(args) => check::run(args),
        Command::Client(args) => client::run(args),
        Command::Export(args) => export::run(args),
        Command::Bom(args) => bom::run(args),
        Command::Problems(args) => problems::run(args),
        Command::Inbox(args) => inbox::run(args),
        Command::Freeze(args) => freeze::freeze(args),
        Command::Thaw(args) => freeze::thaw(args),
        Command::Mend(args) => freeze::mend(args),
        Command::Comment(args) => comments::run(args),
        Command::Freezes(args) => freeze::list(args),
        Command::Branch(args) => branch::run(args),
        Command::Release(args) => release::run(args),
        Command::History(args) => history::run(args),
        Command::TakeBack(args) => plans::take_back(args),
        Command::Activity(args) => activity::run(args),
        Command::Changes(args) => changes::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => backup::restore(args),
        Command::Import(args) => import::run(args),
        Command::Generate(args) => generate::run(args),
        Command::Load(args) => load::run(args),
        Command::Report(args) => report::run(args),
        Command::Completions(args) => completions::run(args),
        Command::Protocol => {
            println!("{}", loft_wire::Level::own());
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn main() -> ExitCode {
    let Cli { command, log_format } = Cli::parse();
    logging::start(log_format).and_then(|()| run(command)).unwrap_or_else(|error| {
        eprintln!("loft: {error:#}");
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    use clap::{Command, CommandFactory};

    fn check_help(command: &Command) {
        let name = command.get_name();
        assert!(command.get_about().is_some(), "{name} does not say what it does");
        for argument in command.get_arguments().filter(|argument| !argument.is_hide_set()) {
            assert!(argument.get_help().is_some(), "{name} does not explain {}", argument.get_id());
        }
        command.get_subcommands().for_each(check_help);
    }

    #[test]
    fn every_command_and_option_has_help() {
        super::Cli::command().debug_assert();
        check_help(&super::Cli::command());
    }
}

//! Builds the editor into `OUT_DIR/site`: the WebAssembly, its JavaScript bindings, and the bundled page.
//!
//! It writes nothing in the source tree. The WebAssembly and the bundler are kept beside the profiles' folders, so
//! that every profile shares them.

use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

const TARGET: &str = "wasm32-unknown-unknown";
const SITE_FILES: [&str; 9] = [
    "index.html",
    "icon.svg",
    "page.js",
    "style.css",
    "worker.js",
    "fold.js",
    "service.js",
    "home.js",
    "loft_bg.wasm",
];
/// It stands for a hash of all the files, in those that name the others, and in the crate's environment.
const EDITION: &str = "LOFT_EDITION";
/// With this set, the binary is built without an editor, and needs neither Node nor a WebAssembly toolchain.
const WITHOUT_EDITOR: &str = "LOFT_WITHOUT_EDITOR";

fn main() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
    let out = PathBuf::from(std::env::var_os("OUT_DIR").context("cargo sets OUT_DIR")?);
    let site = out.join("site");
    fs::create_dir_all(&site)?;
    println!("cargo::rerun-if-env-changed={WITHOUT_EDITOR}");
    if std::env::var_os(WITHOUT_EDITOR).is_some() {
        SITE_FILES.iter().try_for_each(|name| fs::write(site.join(name), ""))?;
        fs::write(site.join("index.html"), format!("This Loft was built with {WITHOUT_EDITOR}.\n"))?;
        return name_edition(&site);
    }

    // OUT_DIR is <target>/<profile>/build/<crate>/out.
    let shared = out.ancestors().nth(4).context("OUT_DIR is in a target folder")?.join("editor");
    fs::create_dir_all(&shared)?;
    let lock = fs::File::create(shared.join("lock"))?;
    lock.lock()?;
    let bindings = build_wasm(&root, &shared)?;
    fs::copy(bindings.join("loft_bg.wasm"), site.join("loft_bg.wasm"))?;
    bundle(&root.join("web"), &shared, &bindings, &site)?;
    name_edition(&site)
}

fn name_edition(site: &Path) -> Result<()> {
    let mut hasher = DefaultHasher::new();
    SITE_FILES.iter().try_for_each(|name| fs::read(site.join(name)).map(|bytes| hasher.write(&bytes)))?;
    let edition = format!("{:016x}", hasher.finish());
    println!("cargo::rustc-env={EDITION}={edition}");
    for path in ["index.html", "service.js"].map(|name| site.join(name)) {
        fs::write(&path, fs::read_to_string(&path)?.replace(EDITION, &edition))?;
    }
    Ok(())
}

fn run(command: &mut Command, needs: &str) -> Result<()> {
    let name = command.get_program().to_string_lossy().into_owned();
    let advice = format!("The editor needs {needs}. To build Loft without it, set {WITHOUT_EDITOR}=1");
    let status = command.stdout(Stdio::from(std::io::stderr())).status();
    let status = status.with_context(|| format!("cannot run {name}. {advice}"))?;
    ensure!(status.success(), "{name} failed. {advice}");
    Ok(())
}

/// Returns the folder that holds the module and its bindings.
fn build_wasm(root: &Path, shared: &Path) -> Result<PathBuf> {
    let mut cargo = Command::new(root.join("scripts/wasm-cargo"));
    cargo.args(["build", "--package", "loft-wasm", "--profile", "wasm", "--target", TARGET, "--target-dir"]);
    // Flags and wrappers that are meant for the native build, such as clippy's, would spoil this one.
    for variable in ["CARGO_ENCODED_RUSTFLAGS", "RUSTFLAGS", "RUSTC_WORKSPACE_WRAPPER", "CARGO_BUILD_TARGET"]
    {
        cargo.env_remove(variable);
    }
    run(cargo.arg(shared).current_dir(root), &format!("Rust's {TARGET} target"))?;

    let module = shared.join(TARGET).join("wasm/loft_wasm.wasm");
    let sources = fs::read_to_string(module.with_extension("d"))?.replace("\\ ", "\0");
    for source in sources.split_whitespace().skip(1) {
        println!("cargo::rerun-if-changed={}", source.replace('\0', " "));
    }
    println!("cargo::rerun-if-changed={}", root.join("Cargo.toml").display());
    let bindings = shared.join("bindings");
    let modified = |path: &Path| fs::metadata(path).and_then(|metadata| metadata.modified()).ok();
    if modified(&bindings.join("loft.js")) < modified(&module) {
        let mut bindgen = wasm_bindgen_cli_support::Bindgen::new();
        bindgen.input_path(&module).out_name("loft").web(true)?.generate(&bindings)?;
    }
    Ok(bindings)
}

fn bundle(web: &Path, shared: &Path, bindings: &Path, site: &Path) -> Result<()> {
    for input in ["src", "public", "package-lock.json", "../crates/drawing/look"] {
        println!("cargo::rerun-if-changed={}", web.join(input).display());
    }
    let (packages, installed) = (fs::read(web.join("package-lock.json"))?, shared.join("installed.json"));
    if fs::read(&installed).ok().as_ref() != Some(&packages) {
        for name in ["package.json", "package-lock.json", ".npmrc"] {
            fs::copy(web.join(name), shared.join(name))?;
        }
        run(
            Command::new("npm").args(["ci", "--omit=dev", "--ignore-scripts"]).current_dir(shared),
            "Node and npm",
        )?;
        fs::write(installed, packages)?;
    }
    for name in ["index.html", "icon.svg"] {
        fs::copy(web.join("public").join(name), site.join(name))?;
    }
    let mut esbuild = Command::new(shared.join("node_modules/.bin/esbuild"));
    esbuild.args(["page=src/page/main.ts", "worker=src/worker/main.ts", "style=src/page/styles/index.css"]);
    esbuild.args(["fold=src/worker/fold.ts", "service=src/service/main.ts", "home=src/service/home.ts"]);
    esbuild.args(["--bundle", "--format=esm", "--minify"]);
    esbuild.arg(format!("--alias:loft-wasm={}", bindings.join("loft.js").display()));
    run(esbuild.arg(format!("--outdir={}", site.display())).current_dir(web), "Node")
}

-- Identifies what decides which symbols an email gets, apart from DNS, statistics and the maps of rspamd.com.
--
-- luacheck: read globals rspamd_config rspamd_version

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'
local sources = require 'mailrewind.sources'

local DIGEST_BYTES = 8
local CACHE_SECONDS = 1

local function create_set(values)
  local set = {}
  for _, value in ipairs(values) do
    set[value] = true
  end
  return set
end

-- A rescore repeats what these sections and keys configure, or they do not affect a scan.
local IGNORED_SECTIONS = create_set({ 'actions', 'composite', 'composites', 'logging', 'milter_headers', 'worker' })
local IGNORED_KEYS = create_set({ 'description', 'score', 'weight' })

-- These sections assign weights. Only the listed keys in them change a symbol's multiplier.
local SCORE_SECTIONS = create_set({ 'group', 'groups', 'metric', 'symbol', 'symbols' })
local MULTIPLIER_KEYS = create_set({ 'any_shot', 'disabled', 'enabled', 'ignore', 'nshots', 'one_param', 'one_shot' })

local function append_settings(lines, path, key, value, is_score_section)
  if type(value) == 'table' then
    for child_key, child in pairs(value) do
      if type(child_key) == 'string' then
        append_settings(lines, path .. '/' .. child_key, child_key, child, is_score_section)
      else
        append_settings(lines, is_score_section and path or path .. '/' .. child_key, key, child, is_score_section)
      end
    end
  elseif not IGNORED_KEYS[key] and (not is_score_section or MULTIPLIER_KEYS[key]) then
    lines[#lines + 1] = path .. '=' .. tostring(value)
  end
end

local function hash_lines(lines)
  table.sort(lines)
  return rspamd_hash.create(table.concat(lines, '\n')):bin()
end

local files_by_path = {}

-- Returns the empty string for a missing file.
local function hash_file(path)
  local _, status = rspamd_util.stat(path)
  local version = status and status.mtime .. ' ' .. status.size or ''
  if not files_by_path[path] or files_by_path[path].version ~= version then
    local file = io.open(path, 'rb')
    files_by_path[path] = { version = version, hash = file and rspamd_hash.create(file:read('*a') or ''):hex() or '' }
    if file then
      file:close()
    end
  end
  return files_by_path[path].hash
end

local function hash_loaded_rules()
  local lines = { rspamd_version('main') }
  for path in pairs(sources.collect_rule_files()) do
    lines[#lines + 1] = hash_file(path)
  end
  for _, name in ipairs(configuration.check_names) do
    lines[#lines + 1] = name
  end
  for name, section in pairs(rspamd_config:get_ucl()) do
    if not IGNORED_SECTIONS[name] then
      append_settings(lines, name, name, section, SCORE_SECTIONS[name])
    end
  end
  return hash_lines(lines)
end

-- rspamd loads a changed file later, and its own digest covers neither every kind of map nor only the local sources.
-- The maps of rspamd.com change daily, so with them nearly no email could be rescored.
local function describe_map(map)
  local parts, has_public_source = {}, false
  for _, uri in ipairs({ map:get_uri() }) do
    local path = uri:match('file://(/.*)') or uri:match('^/.*')
    parts[#parts + 1] = path and path .. '=' .. hash_file(path) or nil
    has_public_source = has_public_source or uri:find('https?://[^/]*%.rspamd%.com/') ~= nil
  end
  return table.concat(parts, ' ') .. (has_public_source and '' or ' ' .. map:get_data_digest())
end

local loaded_rules_hash, digest, digest_time

configuration.add_on_load(function()
  loaded_rules_hash = hash_loaded_rules()
end)

local function compute_digest()
  if not digest or math.abs(rspamd_util.get_time() - digest_time) >= CACHE_SECONDS then
    local lines = { loaded_rules_hash }
    for _, map in ipairs(rspamd_config:get_maps()) do
      lines[#lines + 1] = describe_map(map)
    end
    digest, digest_time = hash_lines(lines):sub(1, DIGEST_BYTES), rspamd_util.get_time()
  end
  return digest
end

return { compute_digest = compute_digest }

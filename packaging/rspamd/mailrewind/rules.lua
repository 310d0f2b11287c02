-- Identifies what decides which symbols an email gets, apart from DNS, statistics and public maps.
--
-- luacheck: read globals rspamd_config rspamd_paths rspamd_version

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'
local sources = require 'mailrewind.sources'

local DIGEST_BYTES = 8
local CACHE_SECONDS = 1
local MAP_NAME_LENGTH = 40

-- The maps of the stock configuration change daily, so with them nearly no email could be rescored.
local PUBLIC_MAP_DOMAINS = { 'openphish.com', 'phishtank.com', 'rspamd.com' }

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

-- Returns the empty string for a missing file, and if `select_bytes`, which gets the file's content, returns nil.
local function hash_file(path, select_bytes)
  local _, status = rspamd_util.stat(path)
  local version = status and status.mtime .. ' ' .. status.size or ''
  if not files_by_path[path] or files_by_path[path].version ~= version then
    local file = io.open(path, 'rb')
    local bytes = file and (select_bytes or tostring)(file:read('*a') or '')
    files_by_path[path] = { version = version, hash = bytes and rspamd_hash.create(bytes):hex() or '' }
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

-- rspamd's copy of a downloaded map begins with a magic string and the little-endian offset of the map's bytes.
local function remove_cache_header(content)
  local low_byte, high_byte = content:match('^rmcd2000(.)(.)%z%z%z%z%z%z')
  return low_byte and content:sub(low_byte:byte() + 256 * high_byte:byte() + 1)
end

-- Without a readable copy the result is random, so that every email is scanned.
local function hash_downloaded_map(uri)
  local directory = (rspamd_config:get_all_opt('options') or {}).maps_cache_dir or rspamd_paths.DBDIR
  local name = rspamd_hash.create(uri):hex():sub(1, MAP_NAME_LENGTH)
  local hash = hash_file(directory .. '/' .. name .. '.map', remove_cache_header)
  return hash ~= '' and hash or rspamd_util.random_hex(2 * DIGEST_BYTES)
end

local function is_public_map(uri)
  for _, domain in ipairs(PUBLIC_MAP_DOMAINS) do
    if ('.' .. (uri:match('https?://([^/:]*)') or '')):sub(-#domain - 1) == '.' .. domain then
      return true
    end
  end
  return false
end

-- rspamd loads a changed file later, and its own digest omits a map's values and some kinds of map.
local function describe_map(map)
  local parts, has_public_source = {}, false
  for _, uri in ipairs({ map:get_uri() }) do
    local path = uri:match('file://(/.*)') or uri:match('^/.*')
    if path then
      parts[#parts + 1] = path .. '=' .. hash_file(path)
    elseif is_public_map(uri) then
      has_public_source = true
    elseif uri:find('https?://') then
      parts[#parts + 1] = hash_downloaded_map(uri)
    end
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
